# A stranger's idle connections used up a server's open files

**Found by.** An independent review of 951aeee.

**How it showed.** With a hard limit of 1,024 files, 1,100 silent connections to each port made every server give up its work, as its disk "failed".

**The cause.** The limits on connections were fixed, whatever the process was allowed.

**The fix.** Each port's strangers may have an eighth of the files, by the same rule that [bounds their memory](greetings-take-memory.md). Researchers' requests may have a quarter.

**The test.** `test_silent_connections_leave_files_for_the_run`.

**The cost.** None with 16,384 files or more. The packaged service has 65,536.
