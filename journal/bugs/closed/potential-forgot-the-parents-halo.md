# `to_potential` forgot a parent's external potentials

**Found by.** An independent tester (a model).

**How it showed.** A branch had dropped an external halo. A series over its parent's steps gave a potential that asked for nothing, and whose pull was 93% off.

**The cause.** The physics came from the status of the run that was asked, and not from the runs that computed the steps.

**The fix.** It comes from the stretches of the run's record, as does the default time step. A series across a change of the external potentials is refused.

**The cost.** A request for the record in place of one for the status.

**The test.** The last of `tests/python/test_evolving_potential.py`.
