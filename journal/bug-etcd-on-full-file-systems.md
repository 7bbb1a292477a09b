# With all file systems full, no command worked once etcd had to start anew

**Found by.** The work on [the unfinished redesign](the-unfinished-redesign.md), whose journal an independent review read.

**How it showed.** Another program filled the file systems of all voters, and their etcd ended. `delete`, which would have made room, then failed.

**The cause.** A new etcd needs room for its files, and sets 128 MB aside at once.

**The fix.** With less than 256 MB free, etcd sets nothing aside. With less than 32 MB, its folder is in `/dev/shm`. A voter never restarts from its folder, so nothing is lost with it.

**The test.** `test_a_run_can_be_deleted_when_etcd_must_start_anew_on_full_file_systems`.

**What it cost.** Such a voter takes up to 80 MB of memory beyond `--memory` until its etcd cluster is replaced. If its server is killed, the folder stays until that server starts again, or the machine does.
