# `resume` accepted a stopped run whose room had been given away

**Found by.** An independent tester of the reserved room (a model), in five of five trials.

**How it showed.** A large run was stopped, and others were submitted until one was refused. `resume` let the first go on, though it needed 392 MB and the pool had 100 MB. In one of two longer trials, it waited for room after a crash.

**Cause.** A stopped run's reserve is free for others (`may_advance`). But `admit_longer_run` checked the room again only for a run that had passed its last step, and a plain `resume` checked none.

**A first attempt, undone.** f099bf13 made every `resume` check the room. A tester saw it refuse a run just after `stop`, with nothing submitted between: it wanted 128 MB and had 101.
A refused `resume --steps 300` also lowered the last step from 500, since the program sends the last step first, and only the second order was refused. That went with the attempt.

**Fix.** The room is checked if another run has been submitted, extended or resumed since the order that stopped this one, or if this one has been brought back beside its replacement. Otherwise the run is no worse off than if it had gone on.
The same holds for a run that has failed, and for `pause`, which also takes the reserve back. The order with the last step is checked in the same way, so a refusal changes nothing.

**What remains.** "Since" goes by the seconds in which the orders were signed. So a second `stop` of a stopped run hides the submissions before it, as does a submitter's clock that is far behind.

**Cost.** Such a `resume` reads the orders of all runs once.

**Test.** `tests/cluster/test_room_of_a_stopped_run.py`.
