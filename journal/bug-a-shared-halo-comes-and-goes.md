# While two galaxies coalesce, their shared halo is in a group only in some steps (open)

**Found by.** The author of the fix for [the runaway loss](bugs/unbinding-ran-away.md) (a model).

**How it shows.** Between the second passage and the end of a merger with the mass ratio 0.7, the heavier group has 104, 100, 67 and 82 in four steps. Its own galaxy's bound mass is steady, at 63 to 67.
The rest is its partner's debris, which in the other steps belongs to no group. Where two equal nuclei passed through each other, one step listed only one of them. Mergers with ratios up to 0.5 did not show it.

**The likely cause.** A group takes debris only where its fitted model is the densest, and only if no heavier model holds it. Either nucleus's model may get most of the shared halo.

**What was tried.** We ranked the groups by their ancestors' masses, and gave the host all debris that it may hold. The four steps then had 104, 100, 81 and 107, and later ones still 72. So we took that out.

**What a user can do.** `bound` gives steady masses, of the pair and of each `galaxy`.

**The test.** `tests/known_issues/test_shared_halo.py`.
