# A resting barred galaxy gets the velocity of its sloshing nucleus (open)

**Found by.** The author of [the mend of resting discs](../closed/resting-discs-moved.md) (a model), from a tester's lead.

**How it shows.** In `galaxy:n=1.2e5,halo_mass=30,bulge_mass=0.3,star_fraction=0.5`, once a bar has formed, `centres`, `groups` and `bound` give 3 to 26 km/s. The particles within 1 kpc really move at 7 to 27 km/s, and those within 4 kpc at 4 to 14. But all within 16 kpc rest to 1 km/s, and the guide promises the velocity of the whole.

**The cause.** The growing sphere stops at a difference that noise cannot explain, and this one is no noise.

**What was tried.** Allowing for rotation about a misplaced sphere brought the three queries closer to each other, and left this. There was no time for more.
One could take the widest spheres if they agree with each other and lie about the nucleus. That would give a satellite without a label its host's velocity while it crosses the host's centre, so it needs a test of what the nucleus binds.

**The test.** `test_a_resting_galaxy_whose_nucleus_sloshes_is_at_rest` in `tests/known_issues/test_verdicts_from_one_step.py` stages the motion directly.
