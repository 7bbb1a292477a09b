# A barely bound system has no exact mass (open)

**Found by.** Independent testers (models), and the reviews of the tests' references.

| How it shows | What was tried, or why no fix is possible |
|---|---|
| A stripped remnant's mass depends on the frame, by up to 20% between the usual ones | The greatest mass in any frame needs no choice. But [it binds a tidal tail](../../decisions/frame-of-an-unbinding.md), and was up to 45% heavier. Even the nucleus's own frame is not unique, by about 5% |
| Up to 12% of a torn-up pair is in no group | Only the two together bind it. P279 leaves a satellite out of its host's mass, and giving the host its gravity [made one of two like galaxies 20% too heavy](../closed/merged-groups-come-back.md) |
| One coarse particle made a tiny dwarf 50% too heavy | The dwarf does bind it, and a direct unbinding keeps it too |
| `bound` takes two galaxies that overlap for one system, although they will part | See below |

We measured the allowance for overlapping galaxies, with two equal Plummer spheres of 1,500 particles that begin at their pericentre. These are speeds over that of escape, in steps of 0.05:

| Pericentre, in scales | 0.5 | 2 | 4 |
|---|---|---|---|
| The fastest that stays bound | 1.10 | 1.05 | 1.00 |
| The fastest that `bound` calls one system | 1.15 | 1.10 | 1.05 |

Such a pair has only half of its passage ahead, and twice its loss is about what the allowance gives. So a smaller allowance would be wrong for a pair that still approaches. One that goes by the phase of the orbit was not built.

**The test.** `test_two_galaxies_that_part_for_good_are_no_one_system` in `tests/known_issues/test_verdicts_from_one_step.py`. The other three have none, since there is no true mass to compare with.
