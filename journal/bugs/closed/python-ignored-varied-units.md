# Python converted a setting once for runs with different units

**Found by.** An independent tester of the fixes of Python's units (a model).

**How it showed.** `submit(softening=100 * pc, vary={"unit_length": ...})` gave the second run a softening of 0.1 pc. Masked points of `field`, and a list of masked rows, were used with the values under their masks.

**The cause.** The input's units were asked for once, without `vary`. Only whole arrays of `submit` were checked for masks.

**The fix.** A setting with a unit is refused if `vary` changes G or a unit. Points and the items of a list are checked for masks too.

**The test.** `test_varied_units_and_masked_values_are_refused` in `tests/python/test_what_is_asked.py`. The tester's three cases failed before the fix.

**The cost.** None.
