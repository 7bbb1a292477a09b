# A plain `centres` mixed a host's particles into an overlapping satellite's velocity

**Found by.** A tester of [tracked systems](../../decisions/tracked-systems.md) (a model).

**How it showed.** A numbered dwarf in its host's disc gets (84, 205, 10) km/s, where its own particles and `groups` have (-2, 220, 0). Two equal galaxies 1 kpc apart get 280 km/s for 350. Both are right 40 kpc apart.

**The cause.** The velocity was summed over all particles near the peak, of whichever galaxy.

**The fix.** Only the galaxy or named source that makes the peak is summed, with those that have merged with it. Overlapping systems of one label are told apart by unbinding. [Tracked systems](../../decisions/tracked-systems.md#whose-peak-it-is) has the rule.

**The test.** `test_a_dwarf_in_a_disc_has_its_own_velocity` and the tests after it in `tests/cluster/test_places_and_velocities.py`.
