# yt selected particles of type 0 outside a region, and `external=[]` was ignored

**Found by.** An independent tester (a model).

**How it showed.** A sphere of `Step.yt()` had more particles of type 0 than `sums` counted. And `submit(ic=…, external=[])` kept the file's potentials.

**The cause.** yt takes type 0 for a fluid, and selects it wherever its kernel reaches. An empty list became no flag at all.

**The fix.** The reader selects by position in every region that has a volume. `external=[]` means none, and any other empty list is refused.

**The cost.** A smoothed picture of a part of the gas lacks the kernels that reach in from outside.

**The test.** `test_a_region_selects_gas_as_it_selects_other_particles`, and the last of `tests/python/test_what_is_asked.py`.
