# `submit(vary=…)` dropped the unit of a table's column

**Found by.** An independent tester of the clients (a model).

**How it showed.** An Astropy column of 1e10 solar masses, given as the masses of a suite, made a run of 1e20 solar masses with no warning.

**The cause.** Iterating over such a column gives bare numbers. The check for units that queries make was missing here.

**The fix.** Each value of `vary` goes through that check, and is refused if it has a unit. It costs nothing.

**The test.** `test_a_varied_column_does_not_lose_its_unit` in `tests/python/test_what_is_asked.py`, which needs Astropy.
