# A host took the ID of its finely sampled satellite

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** A satellite had 2% of the mass and three times the host's particles. Once it had shed enough, the host became group 2, and the satellite got a new number in each step.

**The cause.** The 48 tracers that vote on a group's ID were drawn by count, and most of the host's particles were by then the satellite's debris.

**The fix.** Tracers are drawn by mass. No particle counts for more than a hundredth of its group, so that a few coarse particles of a host cannot outvote a satellite either.

**The test.** `test_a_host_keeps_its_id_among_the_debris_of_a_finer_satellite` in `tests/cluster/test_unequal_particles.py`, which fails on 0b7dbf46.

**The cost.** A group that formed after the reference step gets another number than before. Such numbers hold for one step only.
