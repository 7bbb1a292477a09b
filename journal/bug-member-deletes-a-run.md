# A member could delete a run with an old replacement

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader showed two signed `submit --replace` orders as deletions. One had asked for no step, and the other had been
refused. Both old runs were gone after the revocation.

**Cause.** Servers took any signed replacement for a deletion.

**Fix.** A replacement deletes only if the new run is listed and its orders let it compute a step, and if the operator has not set the old run's state
since. An honest leader follows the same rule. `submit` also signs a lasting deletion of the new ID when its replacement is refused. A later order that asks for no step counts too, once a server has seen it committed.

**One case is left:** nobody signs the new run's first step, so a hostile leader can complete a replacement that is waiting for its turn, is paused, or has failed. Asking for that step's commit would not help, since
a leader can invent one, or compute a false step where the true one fails. A second signature would not either, unless the operator's machine computed the step itself.

**Test.** `tests/cluster/test_runs_outlast_a_hostile_leader.py` and `ConfigCheckTest.ASubmissionThatWasHeldBackDeletesNothingByItself`.
The case that is left is in `tests/known_issues/test_harm_that_outlasts_a_revocation.py`.

**Cost.** A `resume`, `pause` or `stop` of the old run now withdraws its replacement, so both runs stay. Each refused replacement leaves one deletion
in the configuration.
