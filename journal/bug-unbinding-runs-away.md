# `bound` and `groups` can lose much of a merging galaxy's mass in single steps

**Found by.** An independent tester of the clients (a model). Release 0.6 does the same.

**How it shows.** For two equal galaxies with 8,000 particles in all, `bound` gives 160, 96, 160 and 94 in four steps, where a direct unbinding gives 160 each time. Just after their passage, `groups` gives one of them 65, 16 and 55.
Neither showed with 40,000 particles. But the tester once saw `bound(galaxy=1)` give 73, 33 and 80 in the merger tutorial, with 150,000.

**The likely cause.** By reading, both unbind in the frame of a nucleus, which moves against its halo or its partner. What is removed in that frame never returns, so the loss runs away.

**What was tried.** Nothing yet. The tester advises trying the frame of the centre of mass as well, and keeping the heavier result.

**The test.** `tests/known_issues/test_bound_mass_of_a_merger.py`.
