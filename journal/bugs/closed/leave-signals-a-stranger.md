# `leave --dir` could signal an unrelated process

**Found by.** An independent review of the code.

**How it showed.** If the folder was locked but its `pid` file was stale, `driftwell leave --dir` sent SIGTERM to whichever process had that number. That is so while a server starts, and when it runs in another container.

**The cause.** The command took the lock on the folder as proof that the file was true.

**The fix.** It signals the process only if that has the folder open. It waits up to 5 s for a starting server to write the file, and otherwise refuses.

**The test.** `test_leave_signals_no_process_that_a_stale_pid_file_names` in `tests/cluster/test_nothing_is_destroyed.py`. It fails with release 0.2.0.

**The cost.** The caller must be allowed to read the server's entry in `/proc`, as its own user and root are.
