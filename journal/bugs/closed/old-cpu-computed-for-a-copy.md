# An old CPU had to compute when only its disk was needed

**Found by.** An independent reviewer of the promises (a model) saw that [the manual and P160 disagree](../../trials/documents-that-disagreed.md). The author of the fix (a model) found this case.

**How it showed.** With `--copies 3` on three servers, one without AVX2 and FMA owned a slice, although the others had the memory for the whole run.

**The cause.** Such a server was spared either wholly or not at all, and could not be spared if the copies needed its machine, its lab or its disk.

**The fix.** It now only keeps copies, unless the others lack the memory or none of them can work.

**The test.** `test_an_old_cpu_that_is_needed_for_a_copy_computes_nothing`. Two of its three cases fail without the fix.

**The cost.** A pool with one new CPU and many old ones computes on that one alone, if the run fits in its memory. That can be slower than before, and was not measured.
