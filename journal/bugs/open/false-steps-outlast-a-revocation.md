# False steps, rewritten energies and ended pins outlasted a revocation

**Found by.** An independent review of 951aeee.

**How it showed.** The guide to security listed five harms that a hostile leader could leave behind: a false first step of a branch, an invented
replay, false energies, ended pins, and a false history on a server with an empty disk.

**Cause.** The leader alone filled in a branch's first step, and alone compared a replay with the run's record. Nobody signs the other three.

**Fix.** `submit` signs the digest of a branch's first step, and servers refuse any other in the configuration or in a commit. A query compares an old
replay with the record, and gives 409 if they differ.

`revoke` already compared the servers' histories from the operator's machine, where no member can forge a majority. It now mends a server that the majority contradicts. A signed request that names the server
has it drop its commits and digests, and the leader sends them again. Until then the server proves nothing in an election, like one with an empty disk.

**Energies.** A leader could take a commit back and send it again with other energies. A server now remembers the commits that it is told to take back, and one that returns with its old digest returns
as it was. A revocation ends that memory, and an independent tester found that a leader could feign one by padding an old record, so only the signed bytes count. `revoke` also compares the servers' energies, and mends a server that the majority contradicts.

**Pins.** Every server remembers the pins that it has seen, and the releases that its own clients have asked for. `revoke` collects both lists from the servers that are not revoked. It pins again each step whose pin has
ended without such a release, and has it replayed if it is gone. A true release that went through the revoked member is undone too, but that member could as well have swallowed it.

**Unconfirmed steps.** The energies of a new step can be false too, as the next paragraph says, and they were served like any others after the revocation. Now the leader that carries out the revocation of a member
or a former member notes each run's newest step. The status, the history, the list of runs and the record give that as `unconfirmed`, a branch inherits it for the steps that it shares, and `driftwell record` and Python's `history` warn of it. The note is written anew
at each such revocation, so it does not help to forge it. It covers all earlier steps, since a hostile leader can falsify when a server joined. To withhold those energies would have cost a run its whole history whenever a stolen machine is revoked.

**What is left, and why no fix is possible.** A member can falsify the energies of a step that is computed while it takes part. They are sums to which each worker adds its share in mid-step, and a worker
that changes only its share sends everything else as an honest one would. So the honest servers hold the same data in both cases, and only a second computation of the step can tell them apart. That is
the cost of the whole run since the member joined. It is a spoiled step, like one with false forces, and has the same cure: branch from an earlier step. A [recheck](../../decisions/rechecks.md) is that second computation, and names the step.

**Test.** `ConfigCheckTest.ALeaderCannotChooseTheFirstStepOfABranch`, `OldReplayTest`, `tests/cluster/test_runs_outlast_a_hostile_leader.py`, `test_revoke_mends_a_server_that_was_given_a_false_history`, and
`tests/cluster/test_harm_ends_with_a_revocation.py`, whose cases about energies and pins fail on 0.2.0. `test_the_steps_from_before_a_revocation_are_marked_as_unconfirmed` fails on 0.3.0. The case that is left is in `tests/known_issues/test_false_energies_of_a_true_step.py`.

**Cost.** A submission has a new field, and operators have two new routes. A query on a replay of an old step reads one digest from the disk. If a hostile leader has filled the empty disks of more than half of
the servers, `revoke` takes their side. Both memories are lost in a restart. So `revoke` also undoes a true release whose server has since restarted or does not answer, and that pin then lasts until it would have
expired, which is within an hour. A run and its record have the new field `unconfirmed`, and the cluster configuration has a note of that name. The mark also appears if the revoked member was honest, or if a lab is revoked
in a pool from which an older version has removed a server, whose lab is not known. Once a revoked majority has been dropped, repeating a forced revocation moves the mark to the newest step.
An independent tester found two more false marks, after a server's return and after any repeated `--force`. `tests/cluster/test_revocation_among_other_commands.py` has both.
