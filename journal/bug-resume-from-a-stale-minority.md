# A resume from one stale folder dropped a run in silence

**Found by.** An independent tester of the operator's tools.

**How it showed.** One server of three crashed, and a second run was then submitted and finished. With the other two folders away, `run
--dir` went on from the stale one, and the second run no longer existed.

**Cause.** The only guard was the log of steps, which covers just the runs that the stale folder knows.

**Fix.** Any half of the members knows all that was confirmed. With fewer, a resume needs another witness: `DIR/last-config`, which `run`
fills in at a tidy stop. If that has no number, or a newer one, the resume is refused until the operator restores the folders or removes
the file. Commands that only read give a warning.

**Test.** `test_one_folder_of_three_resumes_only_if_it_is_up_to_date` in `tests/cluster/test_resume_from_wrong_folders.py`. It failed before
the fix.

**Cost.** A run's folder has one more file. After a crash of the machine and the loss of most folders, a resume takes one more command.
