# A pool has no mark for a time step that loses energy below four times the advised one

**Found by.** A review of the known limits.

**How it shows.** At three times the advised step, a small Plummer sphere heats itself by tens of percent. `evolve` and `run` print a warning, but the run's status and record have none, so whoever used `submit` is not told.

**The cause.** The lasting mark and the pause come only above four times the advised step.

**What was done.** [The default steps allow for external potentials, and that of `merger` is marked](bugs/default-step-ignored-external-potentials.md). A step in this range is now one that the user chose,
or a default that the run has outgrown, as on an unbound orbit through an external potential.

**What is left.** A mark needs the first energy and the worst ratio among the run's `AccuracyMarks`, which all servers must agree on. There was no time to add and test that.

**The test.** `tests/known_issues/test_lost_energy_has_no_mark.py` is expected to fail.
