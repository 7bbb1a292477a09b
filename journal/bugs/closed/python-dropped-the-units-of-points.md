# `field` dropped the units of its points

**Found by.** An independent tester of the clients (a model).

**How it showed.** A point at 8,000 pc was taken to be at 8,000 kpc.

**The cause.** The points went through `np.asarray`.

**The fix.** Points with a unit are converted to the run's, for a series too. They are refused for the steps before a branch, which have the parent's units. Any other
parameter with a unit is refused, also if it is a table's column, whose items have none.

**The test.** `test_settings_and_points_with_units_are_converted_to_those_of_the_file` in `tests/python/test_what_is_asked.py`.

**The cost.** One more request for such points.
