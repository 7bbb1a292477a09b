# A member could delete a run with a replacement

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader showed two signed `submit --replace` orders as deletions. One had asked for no step, and the other had been
refused. Both old runs were gone after the revocation. After a first fix it could still complete a replacement that was waiting for its turn, was paused, or had failed.

**Cause.** Servers took a signed replacement for a deletion. Whether the new run has computed its first step is only the leader's word. Asking for that step's commit would not help,
since a leader can invent one, or compute a false step where the true one fails.

**Fix.** A replacement counts only if the new run is listed and its orders let it compute a step, and if the operator has not set the old run's state
since. `submit` also signs a lasting deletion of the new ID when its replacement is refused.

A replacement that counts does nothing that cannot be undone. The old run becomes *recoverable*: it is hidden and its room is freed, but it keeps its orders, its commits and digests, and its first step
if no model can make that. Every server refuses a configuration that drops those without a signed deletion which names the run. All other steps can be recomputed from them.

- `revoke` brings the run back if its replacement has no step beyond its first, or has only [false ones](../open/far-commit-hides-kept-steps.md).
- A first step that is stored but spoiled looks true, so `revoke` also lists the other recoverable runs. `driftwell resume --run ID` brings one back.
- The run goes for good with `driftwell delete ID`, or when the operator deletes or replaces its replacement, provided that a computed step of that can be read. `submit --replace` does that first: an independent tester
  found that a second replacement was otherwise refused for the room that the first had left taken.

**Test.** `tests/cluster/test_harm_ends_with_a_revocation.py`, whose four cases about replacements fail on 0.2.0. Also `test_runs_outlast_a_hostile_leader.py` and `ConfigCheckTest`.

**Cost.** A replaced run that came from a file or is a branch keeps one step on the disks until it goes for good. A run that is brought back has its kept steps recomputed. Runs and submissions
have a new field, which an older leader would not heed, so the wire version is 11. A replacement that an older command line has signed is final, as before.
A `resume`, `pause` or `stop` of the old run withdraws its replacement, so both runs stay. Each refused replacement leaves one deletion in the configuration.
