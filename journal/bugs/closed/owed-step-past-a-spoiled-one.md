# A shown step that lies past a spoiled one can get a 410 within its 30 s (fixed)

**Found by.** An independent tester of [the replays from the other side](replay-past-a-spoiled-step.md).

**How it shows.** A faulty server spoils a run's first steps and is barred. On small disks, a later step is shown and then dropped, and the run goes on to more than twice that number.
Seven seconds after the step was shown, a query gets a 410, which says that its replay came out with another digest. A client's own `POST .../replay` of the step works. Version 0.4.0 fails in the same way.

**The cause.** The pool recomputes such an owed step from the nearest stored one, and cannot get past the spoiled step. The other side is so far off that only a restoring replay can start there,
and `try_other_side` begins none for an owed step, since it must fit in the little room that is left.

**The fix.** An owed step gets that restoring replay too. Like any replay of an owed step, it keeps no copy of its start, and ends if the run waits for room.
The same 410 came for any replay if all places for restoring replays were taken. Such a replay now waits for a place, and does not fail.

**What was not done.** The first replay could avoid the steps in doubt. That would only save time, and a spoiled step that no audit has caught needs the other side anyway.

**The tests.** `tests/cluster/test_owed_step_past_a_spoiled_one.py`, which shows nothing in the runs in which the faulty server is caught before it has spoiled a step. So `ReplayListTest` has both cases in virtual time.
