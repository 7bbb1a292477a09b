# Forces on satellites missed their accuracy

**Found by.** An independent tester (a model), with direct sums. Release 0.8 has both faults, and so had the unreleased walk that followed it.

**How it showed.** There was no warning in either case.

- A host held 100 satellites whose particles were a hundred times lighter than its own. The 99th percentile of the errors was 6e-3 in release 0.8, and 9e-3 in the later walk. The limit is 5e-3.
- A dwarf had 200,000 particles, and its host 11,000. The median was up to 2.1e-3, where the limit is 1e-3. With a smaller dwarf we found 3.2e-3.

The guide also said that a satellite's own force is right to 0.4% where the host pulls 40 times harder. That contradicted the promised accuracy itself, which allows 4%, and the tester measured 3%.

**The causes.** A cell was judged by its rms radius and by a fixed angle of up to 0.95. One heavy particle makes that radius small, while the light ones at the cell's edge nearly touch the target. The estimate had no term that grows as they come near.
And the tolerance was fitted to medians over many places. All particles of a compact dwarf feel the same error from each of the host's cells, so the run's median was a single draw.

**The fix.** Physics version 13 [accepts a cell by a bound of its error](../../decisions/bounded-force-errors.md), and gives less of the tolerance to errors that many particles share.
That replaces the fixed angles, the weights for flat cells, and the weight of 8 for small sources that was [the last mend of this kind](satellites-in-a-strong-field.md). It also mends [compact clumps](../../decisions/a-leaner-force-pass.md#the-accuracy), which versions 10 to 12 miss by up to five times.

**The cost.** [The guide on validation](../../../docs/concepts/validation.md#what-the-accuracy-costs) has the figures.

**The tests.** `tests/cli/test_compound_scenes.py`. Its light satellites and all four of its dwarfs fail with physics version 12 or with the walk before this fix. `bench/scene_survey.py` tries hundreds of drawn scenes.
