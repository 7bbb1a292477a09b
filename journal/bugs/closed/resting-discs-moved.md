# A resting disc had a velocity, a patch for its bound mass, and satellites

**Found by.** An independent tester (a model), who checked a dynamicist's analyses against direct sums.

**How it showed.** `centres?types=2` gave the default galaxy's resting disc 40 to 171 km/s in 8 of 31 steps. `bound` gave it the mass 1.3 to 1.4 in place of 3.0, at 150 km/s. `groups` listed four satellites in a smooth disc in a rigid halo.
In 1 of 28 thin discs, `centres` was 1.5 kpc and 100 km/s off.

**The causes.** The frame of an unbinding followed the deepest particles that were left. In a disc, a small error unbinds the side that moves against it, and so grows until a cold patch is left. `groups` then found further patches in the rest.
`centres` took the disc's rotation about a slightly misplaced sphere for a drift, and so replaced its velocity by that of such a patch. And the densest knot of a flat core could pass for its peak.

**The fix.** [The frame of an unbinding](../../decisions/frame-of-an-unbinding.md) has the rules, and those that failed. A disc that its own gravity cannot hold now has the bound mass 0, and is no group.

**The cost** is in that entry.

**The tests** are in `tests/cluster/test_lone_galaxies.py`.
