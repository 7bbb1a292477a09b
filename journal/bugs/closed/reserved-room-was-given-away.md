# The room to recompute a shown step went to a longer run, or to a later one

**Found by.** A developer (a model), by reading every place that changes what a run needs.

**How it showed.** A run that was submitted with `--steps 0` needed room for one step, and `resume --steps 1900` then let it go on with no check at all.
And a second run got the room that `submit` had demanded for the first one's [owed steps](../../../docs/internals/storage.md#owed-steps). Either way, a healthy pool could be left with no room to recompute a shown step.

**The cause.** The room was demanded once, at the submission, and was not counted afterwards.

**The fix.** `submit` leaves the largest such room of the runs that may still advance, unless the new run replaces that one. A later last step is admitted like a submission, but needs no room for waypoints. A reviewer (a model) saw that a run of release 0.6 could otherwise not go on.
A branch that takes over from a run with false commits needs no room of its own, and a first version refused to resume it.

**The tests.** `test_the_room_for_shown_steps_goes_neither_to_a_longer_run_nor_to_a_later_one` and `AdmissionTest.ANewRunDoesNotGetTheRoomInWhichAnotherRecomputesItsSteps`.

**The cost.** `resume --steps` can be refused. An upload does not say whether it replaces the active run, so it may be refused only once it is complete.
