# A resume from the wrong folders dropped a run in silence

**Found by.** An independent tester of the operator's tools, and another who tried to break the first fix.

**How it showed.** One server of three crashed, and a second run was then submitted and finished. With the other two folders away, `run
--dir` went on from the stale one, and the second run no longer existed. So it did from folders of an older backup. One folder from a copy
of the run that had gone on apart even replaced the metadata in the two sound ones.

**Cause.** The only guard was the log of steps, which covers just the runs that the chosen folder knows.

**Fix.** `DIR/last-config` marks the last enrolment of the servers, and after a tidy stop the version of the configuration too. The folders
must agree with it. If it has no version, half of the members must be there, since any half knows all that was confirmed. Otherwise the
resume is refused until the operator puts the right folders in place, or makes the file `DIR/accept-loss`. Commands that only read give a
warning.

**Test.** `tests/cluster/test_resume_from_wrong_folders.py`. The cases of a stale folder, a backup and a copy all failed before their fixes.

**Cost.** A run's folder has one more file. After a crash of the machine and the loss of most folders, a resume takes one more command.
