# A server has too many peers when hundreds enrol under a small run (open)

**Found by.** The simulator's drill.

**How it shows.** With `driftwell_sim --drill --servers 600 --seed 1`, a server has 168 peers while the pool starts. The limit is 128. Nothing else goes wrong.

**Cause.** We noted which packet opened each link. About 110 of that server's links were opened by the messages of one epoch's first steps, and about 50 later by its groups.
By reading, newcomers get slices before the cluster configuration lists them. Until then they are in no group, so all packets to and from them go directly. In this run of 100 particles, all owners exchange cells with each other.

**What was tried.** The fix of [the other cause](../closed/too-many-peers-after-a-labs-failure.md) concerns only probes. A budget at the sender cannot help either, since about a hundred of those links were opened from the other end.
Newcomers would have to own nothing until they are listed, or the plan would have to carry the groups. Either changes how every pool grows, and neither was built.

**The test.** `tests/known_issues/test_peers_in_a_mass_enrolment.py`, which is expected to fail with 200 simulated servers.
