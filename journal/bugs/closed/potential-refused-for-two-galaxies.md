# `energy` and `potential` were refused for two galaxies

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** `encounter:n=20000 --softening 0.05` got the 413 about too many separate systems at every step.

**The cause.** A rough leaf was split all through the sphere of its mass. For a leaf of two or three particles that makes dozens of empty cells, which used up the model's room.

**The fix.** A leaf of under 64 particles is split only along the cells that hold its centre of mass.

**The test.** `tests/cluster/test_potential_of_small_runs.py`. Two of its four cases fail on 0b7dbf46.

**The cost.** A model may take more rounds of its census. We did not count them.
