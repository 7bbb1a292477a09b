# `submit` took logarithmic units for linear ones

**Found by.** An independent tester of the clients (a model).

**How it showed.** Astropy reads a catalogue's `[solMass]` as a logarithm. Masses of 2.18e7 in all made a run of 5,000.

**The cause.** The numbers were multiplied by the size of one unit.

**The fix.** Logarithmic values are converted first. Any other unit that is not linear is refused, and so are masked values.

**The test.** `test_logarithmic_masses_are_taken_as_masses`, which needs Astropy, and `test_a_unit_that_is_not_linear_is_refused` in `tests/python/test_what_is_asked.py`.

**The cost.** None.
