# The debris of a heavier galaxy that a dense one tore up was in no group

**Found by.** A tester of [tracked systems](../../decisions/tracked-systems.md) (a model).

**How it showed.** A dense galaxy of the mass 0.3 tore up a diffuse one of 0.4. `groups` stayed at 0.300, where a direct unbinding gave 0.61 and `bound` 0.63. It was right if the diffuse one weighed 0.29.

**The cause.** What a source lost was offered only to heavier sources, so nothing took what the heaviest lost.

**The fix.** The systems are unbound again in the order of the masses that they have now. That alone left 0.24 of 0.84 in no group where the diffuse remnant still weighed as much as the dense galaxy.
So a satellite that could outweigh its host with what that has lost is tried in the host's place, and keeps it if it holds more there. That case then lists 0.78. No system is measured twice with the same offer, so an unchanged order costs nothing.
What only the two together bind is in neither group, since a host's mass leaves out its satellites. That was up to 12% of what `bound` gave in 30 steps of seven such pairs.

**The test.** `tests/cluster/test_torn_up_hosts.py`.
