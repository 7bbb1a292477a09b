# A false first step and an invented replay outlasted a revocation

**Found by.** An independent review of 951aeee.

**How it showed.** The guide to security listed five harms that a hostile leader could leave behind: a false first step of a branch, an invented
replay, false energies, ended pins, and a false history on a server with an empty disk.

**Cause.** The leader alone filled in a branch's first step, and alone compared a replay with the run's record. Nobody signs the other three.

**Fix.** `submit` signs the digest of a branch's first step, and servers refuse any other in the configuration or in a commit. A query compares an old
replay with the record, and gives 409 if they differ. **The other three are not fixed.** Energies are covered by no digest, so only computing the step
again would find false ones. A researcher has a token and no key, so nothing tells a true release of a pin from a false one. Replacing a false history
needs a vote on every commit, which was not tried; `revoke` still names such a server.

**Test.** `ConfigCheckTest.ALeaderCannotChooseTheFirstStepOfABranch`, `OldReplayTest` and `tests/cluster/test_runs_outlast_a_hostile_leader.py`. The
three that are left are expected to fail in `tests/known_issues/test_harm_that_outlasts_a_revocation.py`.

**Cost.** A submission has a new field. A query on a replay of an old step reads one digest from the disk.
