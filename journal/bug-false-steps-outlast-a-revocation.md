# A false first step and an invented replay outlasted a revocation

**Found by.** An independent review of 951aeee.

**How it showed.** The guide to security listed five harms that a hostile leader could leave behind: a false first step of a branch, an invented
replay, false energies, ended pins, and a false history on a server with an empty disk.

**Cause.** The leader alone filled in a branch's first step, and alone compared a replay with the run's record. Nobody signs the other three.

**Fix.** `submit` signs the digest of a branch's first step, and servers refuse any other in the configuration or in a commit. A query compares an old
replay with the record, and gives 409 if they differ.

`revoke` already compared the servers' histories from the operator's machine, where no member can forge a majority. It now mends a server that the majority contradicts. A signed request that names the server
has it drop its commits and digests, and the leader sends them again. Until then the server proves nothing in an election, like one with an empty disk.

**False energies and ended pins are not fixed.**

- Energies are sums that the workers report in mid-step, and cannot be worked out from a stored step. A hostile worker can falsify its share of a true step, and no honest server sees a difference. Only computing every step
  of its membership again would tell. Refusing to take commits back would protect the earlier steps, but it is how a server gets rid of a false commit that only a minority was shown.
- A researcher has a token and no key. A true release that goes through the hostile member and a forged one bring the same messages to every honest server. So the pool could only bring back every pin that ended
  early, which would undo true releases and recompute their steps. A step whose pin has ended can be [replayed](../docs/replays.md).

**Test.** `ConfigCheckTest.ALeaderCannotChooseTheFirstStepOfABranch`, `OldReplayTest`, `tests/cluster/test_runs_outlast_a_hostile_leader.py` and `test_revoke_mends_a_server_that_was_given_a_false_history`. The
two that are left are expected to fail in `tests/known_issues/test_harm_that_outlasts_a_revocation.py`.

**Cost.** A submission has a new field, and operators have a new route. A query on a replay of an old step reads one digest from the disk. If a hostile leader has filled the empty disks of more than half of
the servers, `revoke` takes their side.
