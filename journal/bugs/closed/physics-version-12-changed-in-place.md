# The work after release 0.8 changed physics version 12 and wire version 14 in place

**Found by.** An independent tester (a model), before that work was released.

**How it showed.** Of 28 inputs, 24 had other bits in step 1. A run of 0.8 went on with other bits after an upgrade, with no alert. It could not be verified, and a lost step never came back. A server that was upgraded under an old leader exited with status 2, so a rolling upgrade left the pool down.

**The cause.** The leaner force pass kept its version numbers, since 0.8 counted as unreleased. Servers compared their known answers only with the leader's, so a pool that was upgraded as a whole agreed with itself. The one test of the known answers was edited along with the code.

**The fix.** The leaner pass is physics version 13, and the wire is version 15. A run now records the known answer of its version in its signed submission. For older runs, the program has the answers that release 0.8 gives.
A server that cannot reproduce every run's answer neither votes nor works, and a run is refused if a working server cannot reproduce its answer. Such a server logs why and waits, as it does under another wire version.

We chose the submitter to record the answer, and not the leader. A hostile leader could otherwise plant a false answer that keeps every honest server out for good.

**Its cost.** `submit` and `run` compute one known answer, which takes about 15 ms. A run's entry grows by 32 bytes.

**The tests.** `tests/cluster/test_other_bits.py` restarts one server, and then all, as a program with another answer. `tests/cluster/test_upgrade_from_0_6_and_0_7.py` upgrades a live pool of 0.8, and `test_upgrade_from_later_releases.py` opens a stored one. `PhysicsSupport` has the unit tests.
