# Finished runs made the metadata log too large to rewrite on a full disk

**Found by.** An independent tester of storage (a model).

**How it showed.** After 100 runs each log had 27 MB. Another program filled the file systems, and two servers were restarted. They could
not write their logs, so no command worked, not even `delete`.

**Cause.** A log is rewritten whole at every start, beside the old one. The spare file that gives way to it had a fixed 16 MiB.

**Fix.** The spare file grows with the log while the file system has room, and shrinks with it. It counts against `--disk`. Thinning the
histories of resting runs was not tried, since a revocation takes a gap in them for a forgery.

**Test.** `KeepsSpareRoomForASecondCopyOfTheJournal` in `src/platform/posix_disk_test.cpp`. The tester's case passed afterwards. Its logs
had 15 MB at the end of that run, and their size before the restarts was not noted.

**Cost.** A log of over 12 MiB takes its room twice. [The log itself was bounded later](metadata-log-has-no-bound.md).
