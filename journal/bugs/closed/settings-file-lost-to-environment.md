# `submit` replaced a run in the wrong pool

**Found by.** An independent review of 951aeee.

**How it showed.** A settings file named one pool and `DRIFTWELL_POOL` another. The run of the second was replaced. Also,
`backward = true` in a file beat `--forward` on the command line.

**Cause.** A key was skipped if its option had a value, and the parser counts a variable as a value. Options that exclude
each other were not considered.

**Fix.** The order is now flags, then the file, then the variable. A flag also wins over its opposite, and a file that
contradicts itself is refused.

**Test.** `test_a_settings_file_wins_over_the_environment_and_loses_to_flags` in `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** None.
