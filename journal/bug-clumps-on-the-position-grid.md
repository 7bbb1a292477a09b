# A clump far smaller than its softening misses a fine accuracy, with no warning (open)

**Found by.** An independent tester of physics version 8.

**How it shows.** These are the errors of the kicks that one step applied, against a direct sum at the exact positions on the grid, as multiples of `--accuracy`.
The median may be 1, and the 99th percentile 5. Each clump is a Plummer sphere of 3,000 particles at rest, and the softening is 0.05. None of the runs warned.

| Input | Scale radius in grid steps | Accuracy | Median | 99th percentile |
|---|---|---|---|---|
| One clump of radius 1e-9 | 18,000 | 1e-5 | 1.6 | 9.8 |
| The same, with an eighth of the `--dt`, which makes the grid finer | 1,100,000 | 1e-5 | 0.05 | 0.19 |
| Two clumps of radius 1e-5, 10 apart | 340 | 1e-5 | 7.3 | 26 |
| The same | 340 | 1e-3 | 1.0 | 3.8 |

The first row is the same in versions 7 and 8, and the others were measured in version 8. The tester saw a median of 2.3 in the export of the first input after one step.
Single clumps of radius 1e-5 to 0.05 met the accuracy of 1e-5 with a wide margin. Two clumps of radius 1e-4, 100 apart, missed it 2.4 times, and two of 1e-6 missed it 10 times.

**The cause.** A cell's centre of mass is rounded to the position grid (`fill_leaf` and `make_parent` in `src/gravity/tree`), and its expansion has no dipole term to make up for that.
Deep inside the softening length the force is proportional to the distance, so the walk accepts large cells even at close range. The relative error is then a fraction of a grid step
divided by the distance from the clump's centre. In the first row, most of the error is one shift of all masses by a third of a step.
Neither the walk's estimate of its error nor the choice of the position grid takes that into account.

**The fix that we would make.** Keep the remainder of each centre as three floats, and add it to every separation from that cell. That changes the bits and the cells that servers exchange, so it needs a new
physics version and a new wire version. In older versions, a leaf should count as in doubt if a shift of one grid step would change its force by more than the accuracy, so that the run warns.
A grid that is finer in proportion to the accuracy would be simpler, but it costs range, and would not help a clump that forms later. None of this has been tried.

**A case that only looked alike.** On the workload `three_far_apart` at 1e-5, the tester found a 99th percentile of 35 times the accuracy. There the reference was at fault. At 4e12 from the origin, a float64
coordinate is 256 times coarser than the grid. With `GridResiduals` added to the coordinates, the 99th percentile of each distant clump falls from between 37 and 137 times the accuracy to under 0.2 times, and the applied kicks are as good.

**Test.** `tests/known_issues/test_clumps_on_the_position_grid.py` has the first and the third row, and is expected to fail.
