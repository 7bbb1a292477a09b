# `resume` accepts a stopped run whose room has been given away (open)

**Found by.** An independent tester of the reserved room (a model), in five of five trials.

**How it shows.** A large run is stopped, and others are submitted until one is refused. `resume` lets the first go on, though it needs 392 MB and the pool has 100 MB. In one of two longer trials, it waited for room after a crash.

**The cause.** A stopped run's reserve is free for others (`may_advance`). But `admit_longer_run` checks the room again only for a run that has passed its last step, and a plain `resume` checks none.

**What was tried.** Nothing yet. Either a stopped run keeps its reserve, which refuses submissions that 0.6 accepted, or `resume` can be refused, which also meets the recovery of a replaced run.

**The test.** `tests/known_issues/test_resume_without_room.py`.

**A later attempt, undone.** f099bf13 made `resume` check the room. An independent tester of that fix (a model) saw it refuse a run just after `stop`, with nothing submitted between: it wanted 128 MB and had 101. That was worse than this bug.
The tester also saw a refused `resume --steps 300` lower the last step from 500. Nobody has checked whether that remains.
