# `bound` and `groups` lost much of a merging galaxy's mass in single steps

**Found by.** An independent tester of the clients (a model). Release 0.6 does the same.

**How it showed.** For two equal galaxies with 8,000 particles in all, `bound` gave 160, 96, 160 and 94 in four steps, where a direct unbinding gives 160 each time. Just after their passage, `groups` gave one of them 65, 16 and 55, in place of 84.
The tester also saw `bound(galaxy=1)` give 73, 33 and 80 in the merger tutorial, with 150,000 particles.

**The cause.** Both unbound in the frame of a nucleus, which moves against its halo or its partner. What is removed in that frame never returns, so the loss ran away.

**The fix.** Unless 99% of the mass is bound, the unbinding starts again in the frame of the centre of mass, without the clumps that only pass by. The heavier result counts. If that is the second, it starts once more in the frame of that result.
In a catalogue, a group that has lost a twentieth of its mass may hold what is bound in either frame. It is regrown up to three times, until the velocity of its centre of mass has settled.

**The result.** The reference is a direct unbinding in the frame of the centre of mass. We developed the fix on three mergers of 4,000 and 8,000 particles.
In 122 steps of six other encounters, `bound` of each galaxy then stayed within 2 of that reference, for first masses of 22 to 86. In one of them it had been up to 50 too low. Two pairs that only pass are still no one system.
We repeated the tutorial only with 30,000 particles, where `bound(galaxy=1)` now stays between 81 and 86.

**The tests.** The first two of `tests/cluster/test_masses_in_a_merger.py`.

**The cost.** An unbinding takes up to three passes in place of one, and more groups are regrown. A stripped satellite can come out heavier than in the frame of its nucleus, which our benchmarks take as their reference.
In `bench/stripped_satellites.py` the median difference went from 0.2% to 0.3%, and the worst from 4.6% to 13%. On the seeds 201 to 206 of `bench/catalogue_accuracy.py --n 40000`, 8 of 221 satellites are now over 5% heavier, by up to 17%, where two were.

**What failed.** A third pass after every first one made three of 72 stripped satellites over 15% heavier than that reference. With no third pass, two fast intruders shifted the centre of mass so that their host lost 7%.
