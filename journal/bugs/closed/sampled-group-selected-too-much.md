# A sampled group selected up to 28% more than its mass

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** After the first passage of two galaxies of 80,000 particles each, a group of the mass 49.7 selected 63.4, and its `debris` lacked as much.

**The cause.** Members were those bound in the model from before the unbinding, which is made 1.3 times deeper for a stripped group.

**The fix.** Members go by the measured model, up to the energy at which the measured sample has the measured mass.

**The test.** `test_a_sampled_group_selects_its_mass_after_a_passage` in `tests/cluster/test_unequal_particles.py`, which fails on 0b7dbf46. In the tester's case the worst difference is now 50.8 against 50.6.

**The cost.** The first selection of a sampled group draws its sample once more.
