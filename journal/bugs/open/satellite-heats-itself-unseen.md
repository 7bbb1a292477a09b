# A satellite can heat itself with too long a step, and no figure shows it (open)

**Found by.** The author of [trying the default step](../../decisions/trying-the-default-step.md) (a model).

**How it shows.** A user gives a `--dt` of three times the advised one. By itself, a small cluster then gains energy, and the run gets a mark. The same cluster on a fast orbit heats just as much, and the run gets none, since only a step of over four times the advised one is marked.

**The cause.** The energy's error is a share of the whole run's scale, which the orbit's motion sets.

**What was tried.** A satellite's inner energy was weighed as the scale, but a sound flyby errs by more than that in its orbit's energy. A stricter limit on `advised_dt` would pause sound runs, since it is the least over all particles and one close passage sets it.
The inner energy itself is no test either, because real tides change it. A default step, or any up to the advised one, is not affected.

**The test.** `tests/known_issues/test_satellite_heats_itself.py`.
