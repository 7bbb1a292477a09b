# A shown step that lies past a spoiled one can get a 410 within its 30 s (open)

**Found by.** An independent tester of [the replays from the other side](bug-replay-past-a-spoiled-step.md).

**How it shows.** A faulty server spoils a run's first steps and is barred. On small disks, a later step is shown and then dropped, and the run goes on to more than twice that number.
Seven seconds after the step was shown, a query gets a 410, which says that its replay came out with another digest. A client's own `POST .../replay` of the step works. Version 0.4.0 fails in the same way.

**The cause.** The pool recomputes such an owed step from the nearest stored one, and cannot get past the spoiled step. The other side is so far off that only a restoring replay can start there,
and `try_other_side` begins none for an owed step, since it must fit in the little room that is left.

**What was tried.** Nothing. It was found after the last change to the code.

**The test.** `tests/known_issues/test_owed_step_past_a_spoiled_one.py`, which is expected to fail. It passes in the runs in which the faulty server is caught before it has spoiled a step.
