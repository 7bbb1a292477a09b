# While two galaxies coalesce, their shared halo is in a group only in some steps (open)

**Found by.** The author of the fix for [the runaway loss](bugs/unbinding-ran-away.md) (a model).

**How it shows.** Between the second passage and the end of a merger with the mass ratio 0.7, the heavier group has 104, 100, 67 and 82 in four steps. Its own galaxy's bound mass is steady, at 63 to 67.
The rest is its partner's debris, which in the other steps belongs to no group. Where two equal nuclei passed through each other, one step listed only one of them. Mergers with ratios up to 0.5 did not show it.

**The likely cause.** A group takes debris only where its fitted model is the densest, and only if no heavier model holds it. Either nucleus's model may get most of the shared halo.

**What was tried.** We ranked the groups by their ancestors' masses, and gave the host all debris that it may hold. The four steps then had 104, 100, 81 and 107, and later ones still 72. So we took that out.

We then tried the opposite: no capture from a partner that had over 0.55 of the group's first mass. The four steps had 82, 76, 67 and 82. That is still unsteady, and adds a threshold, so we took it out too.

`bound` with `not_group=2` is steady at 117 to 122 in those steps. So the host should get all that its partner claims but does not bind. That needs the partner's exact members in the host's errand, which today carries only models.

**What a user can do.** `bound` gives steady masses, of the pair and of each `galaxy`.

**The test.** `tests/known_issues/test_shared_halo.py`.
