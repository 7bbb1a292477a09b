# A plain `centres` mixes a host's particles into an overlapping satellite's velocity (open)

**Found by.** A tester of [tracked systems](tracked-systems.md) (a model).

**How it shows.** A numbered dwarf in its host's disc gets (84, 205, 10) km/s, where its own particles and `groups` have (-2, 220, 0). Two equal galaxies 1 kpc apart get 280 km/s for 350. Both are right 40 kpc apart.

**The likely cause.** The velocity is summed over all particles near the peak, of whichever galaxy.

**Is a fix left to try?** Yes: summing only the particles of the peak's own galaxy.

**What a user can do.** Add `galaxy`, or use `groups`.

**The test.** `tests/known_issues/test_tracked_systems.py`.
