# One flipped bit in a mass froze the pool in silence

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** The leader refused the step, since it did not hold the same particles, and opened up to 199 epochs in 40 s with the same result. Only a restart of the owner helped, and nothing named it.

**Cause.** A new epoch wound the slice back in memory, and reported the tally that it remembered. So no epoch loaded the sound copy.

**Fix.** The owner [notices the flip itself](flipped-bit-lost-committed-steps.md). `LocalDomain::rewind` also checks the particles against the remembered tally, and the slice is loaded anew if they differ.

**Test.** The cases `mass` and `id` of `tests/cluster/test_flipped_bits.py`, and `Leapfrog.IsNotIntactOnceWoundBackOverAFlippedBit`. The tester's script made 10 flips of masses, of which 3 were noticed, and the run ended with the right digests.

**Cost.** One tally of each slice that is wound back, about 2.7 ns a particle.
