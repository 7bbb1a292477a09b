# `leave --dir` left only one copy of old steps and snapshots behind

**Found by.** An independent reading of the promises (a model), as B6 of [the documents that disagreed](../../trials/documents-that-disagreed.md). A later tester saw 25 to 59 steps short of copies after each of four such commands.

**How it showed.** P149 says that a `leave` which succeeds leaves every promised copy behind. After `leave --dir`, some slices had one copy on the running servers, and repair began 20 s later.

**The cause.** `leave --dir` was also the way to restart a server, and P138 promises that a short restart copies no old steps. The command could not know which was meant, and took the unsafe meaning.

**What was tried first.** Treating every server's own wish like an operator's `leave NAME` made SIGTERM copy 15 to 56 slices for a restart, in the simulator. That was undone.

**The fix.** `leave --dir` has all copies made, as `leave NAME` does, and fails if they are not there within its two minutes. SIGTERM and `leave --dir --restart` mean a restart, as before.
The command tells the server which is meant by holding a lock on its pid file. Another signal would kill a server of an older release, and a file might find no room on the disk.

**The cost.** A script that upgrades with plain `leave --dir` now copies all that each server stores. With a large store it waits for two minutes, and then gets status 1. It should add `--restart`.

**The tests.** `tests/cluster/test_copies_after_a_local_leave.py`.
