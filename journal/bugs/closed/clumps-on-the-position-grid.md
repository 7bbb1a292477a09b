# A clump far smaller than its softening missed the accuracy, with no warning

**Found by.** An independent tester of physics version 8.

**How it showed.** These are the errors of the kicks that one step applied, against a direct sum at the exact positions on the grid, as multiples of `--accuracy`.
The median may be 1, and the 99th percentile 5. Each clump is a Plummer sphere of 3,000 particles at rest, and the softening is 0.05. None of the runs warned.

| Input | Scale radius in grid steps | Accuracy | Median | 99th percentile |
|---|---|---|---|---|
| One clump of radius 1e-9 | 18,000 | 1e-5 | 1.6 | 9.8 |
| The same, with an eighth of the `--dt`, which makes the grid finer | 1,100,000 | 1e-5 | 0.05 | 0.19 |
| Two clumps of radius 1e-5, 10 apart | 340 | 1e-5 | 7.3 | 26 |
| The same | 340 | 1e-3 | 1.0 | 3.8 |

The first row is the same in versions 7 and 8, and the others were measured in version 8. The tester saw a median of 2.3 in the export of the first input after one step.
Single clumps of radius 1e-5 to 0.05 met the accuracy of 1e-5 with a wide margin. Two clumps of radius 1e-4, 100 apart, missed it 2.4 times, and two of 1e-6 missed it 10 times.

**The cause.** A cell's centre of mass was rounded to the position grid (`fill_leaf` and `make_parent` in `src/gravity/tree`), and its expansion had no dipole term to make up for that.
Deep inside the softening length the force is proportional to the distance, so the walk accepts large cells even at close range. The relative error is then a fraction of a grid step
divided by the distance from the clump's centre. In the first row, most of the error is one shift of all masses by a third of a step.
Neither the walk's estimate of its error nor the choice of the position grid took that into account.

We found a second cause with the same effect. A separation is the difference of two floats, each measured from the centre of the target's cell. Where a clump shares that cell with particles far away,
those floats are far coarser than the grid. The walk guarded against that only outside the softening length.

**The fix** is physics version 9.

- Each cell keeps the remainder of its centre as three floats. A parent's centre is worked out in doubles, starting from the heavier child.
- The separation from a multipole is the rounded float, plus the remainder, plus what both floats lost in their rounding (`Sources::from_centre_of_mass`).
- Two wide leaves take their pairs from the integers also inside the softening length, if their rounding could exceed the tolerance.

Older versions keep their bits. They now estimate the error of each force, as the gradient of its multipoles' field times the rounding of their places. A particle for which that is over `--accuracy`
counts in `coarse_kicks`, and over 0.1% of them gives the warning and the alert.

We compared 284 cases with a direct sum: clumps from half a step to 1e8 steps in radius, alone, in pairs, within haloes and with tracers, for both kernels and at 1e-3 and 1e-5. Version 8 missed a limit in 106 of them, by up to
280,000 times, and now warns in all 106. Version 9 never came above 0.54 of a limit, and never warned.

**The cost.**

- A step of a Plummer sphere of a million particles takes about 7% more CPU time than in release 0.4.0, and about 6% more if it keeps version 8.
- In version 9, each cell that is sent without its contents takes 12 more bytes. With 4 million particles on 16 servers, the cells took 11% more bytes, and the summaries 29% more. Audit samples grow likewise.
- The wire version stays, since the messages of older physics versions are unchanged. A new run needs version 9 on every working server, or `--physics-version 8`.
- The estimate of the older versions errs on the safe side. It also warned in 103 of those cases in which version 8 met its limits, as with a heap of coincident particles. Ordinary haloes did not warn.

**What it does not change.** An input's positions are rounded to the grid, and the forces are those of the rounded positions, which an export shows.

**A case that only looked alike.** On the workload `three_far_apart` at 1e-5, the tester found a 99th percentile of 35 times the accuracy. There the reference was at fault. At 4e12 from the origin, a float64
coordinate is 256 times coarser than the grid. With `GridResiduals` added to the coordinates, the 99th percentile of each distant clump falls from between 37 and 137 times the accuracy to under 0.2 times, and the applied kicks are as good.

**Tests.** `tests/cli/test_tiny_clumps.py` has the first and the third row, and the warning of version 8. All four of its cases fail with release 0.4.0.
`HoldsInTinyClumpsAndOlderVersionsDoubtWhereTheyMiss` has more shapes, and `GivesTheSameBitsAndDoubtsAndPassesAuditsInTinyClumps` covers cuts, CPUs and audits.
Two older tests took the newest version to have the bits or the messages of version 8. They now name version 8 for that, and are as strict as before.
