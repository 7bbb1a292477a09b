# IDs that yt had read could not be given back, and `frame` refused `sources`

**Found by.** Two independent testers (models).

**How it showed.** `run.particles(ids=ids)` ended in a `RecursionError`. Other numbers that yt marks as dimensionless were sent with that word. `frame(sources=…)` got a 400.

**The cause.** Each element of such an array is again an array, and its text includes its unit. `frame` passed `sources` on to `sums`, which takes them only with a group.

**The fix.** `without_unit` makes NumPy's own numbers of them, and integers if that is exact. `frame` passes `sources` on only with a group.

**The cost.** None.

**The test.** `tests/python/test_arrays_of_other_libraries.py`.
