# A side run's status had the main run's figures for the servers

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** While a run of 40,000 particles advanced, the status of a side run of 3,000 listed servers whose particles added up to 40,000. The page divided their busy times by the side run's step.
Runs that waited or had finished showed the same figures, and a paused main run those of some side run.

**The cause.** The leader described one plan, whichever run was asked about, and each server cached that reply under one key.

**The fix.** The request, the reply and the cache name the run. A run on which the pool does not work has no slices or loads. A server drops the figures of a leader of 0.6 unless they
were asked for its active run, and does the same with its own guess while there is no leader. The servers' states and disks are still the pool's.

**The test.** `tests/cluster/test_figures_of_a_side_run.py`.

**The cost.** A server asks the leader once for each run whose status is being read. The leader still answers at most 128 such requests a second, and beyond that the states are `unknown`.
