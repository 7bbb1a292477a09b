# A stranger's unfinished TLS greetings took 465 MB

**Found by.** An independent review of 951aeee.

**How it showed.** 2,500 connections each sent nine bytes that announced a long greeting. A server with `--memory 300MB` grew to 510 MB.

**The cause.** OpenSSL makes room for the announced length, and 2,048 handshakes were allowed whatever the memory.

**The fix.** One rule in `platform/strangers.h` serves the servers' port and the HTTP port. A port's strangers may take an eighth of the memory, at the most that one can cost.
When there is no room, the address with the most connections loses its oldest, so a flood cuts only itself.

**The test.** `test_unfinished_greetings_stay_within_the_servers_memory`.

**The cost.** A server with 1 GiB shakes hands with 512 callers at a time, and no longer with 2,048. The others call again.
