# A split snapshot that mixed two runs was accepted

**Found by.** An independent review of 951aeee.

**How it showed.** `evolve` was killed between its renames while it replaced a split snapshot. The mixture was then
accepted as "edited after its export".

**Cause.** The reader compared the files' times and counts, but not what Driftwell records in them.

**Fix.** All files must have the same units, digest, step and physics.

**Test.** `test_a_split_snapshot_that_mixes_two_runs` in `tests/cli/test_inputs_as_they_are.py`.

**Cost.** None.
