# While two galaxies coalesce, their shared halo is in a group only in some steps

**Found by.** The author of the fix for [the runaway loss](unbinding-ran-away.md) (a model).

**How it showed.** Between the second passage and the end of a merger with the mass ratio 0.7, the heavier group has 104, 100, 67 and 82 in four steps. Its own galaxy's bound mass is steady, at 63 to 67.
The rest is its partner's debris, which in the other steps belongs to no group. Where two equal nuclei passed through each other, one step listed only one of them. Mergers with ratios up to 0.5 did not show it.

**The likely cause.** A group takes debris only where its fitted model is the densest, and only if no heavier model holds it. Either nucleus's model may get most of the shared halo.

**What was tried.** We ranked the groups by their ancestors' masses, and gave the host all debris that it may hold. The four steps then had 104, 100, 81 and 107, and later ones still 72. So we took that out.

We then tried the opposite: no capture from a partner that had over 0.55 of the group's first mass. The four steps had 82, 76, 67 and 82. That is still unsteady, and adds a threshold, so we took it out too.

**A first fix.** The heavier side of a major merger is now unbound once more, with all that its partner does not bind (`hand_over_debris`). The four steps have 117, 118, 120 and 122. Its errand measures the partner again, so that no particle is in both.
That costs two more measurements. `test_the_heavier_group_holds_the_debris_of_its_partner` shows it. Groups that are measured in samples were tried in only two steps, where their selections were within 0.7% of their masses.

**What stayed open.** That cure needs the galaxies' earlier selves. If `since` is itself a step after a close passage, up to two fifths of their bound mass are in no group, and the masses jump from step to step.
And in one of 128 steps of six mergers, just as the nuclei joined, a fifth of the mass was in no group. The remnant had the lighter galaxy's ID in the next step.

**The fix.** [Systems are now tracked](../../decisions/tracked-systems.md). Each galaxy is a source by its IDs, in whichever step `since` is, and what the lighter one loses is always offered to the heavier.

**The test.** `test_disturbed_haloes_are_in_groups_in_the_step_since`.
