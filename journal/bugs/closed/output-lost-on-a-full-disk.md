# On a full disk `record` destroyed the earlier record, and lost output gave status 0

**Found by.** An independent review of 951aeee.

**How it showed.** A failing `record --out` cut the existing file short. `record > file` and `evolve --json > file` ended
with status 0 when nothing could be written.

**Cause.** `record` truncated its destination, and nothing checked standard output.

**Fix.** `record` and `query` write a draft, sync it and rename it, as snapshots do (`formats/destination.h`). Every
command ends with status 1 if any of its standard output was lost.

**Test.** `test_an_output_that_is_lost_is_a_failure_and_destroys_nothing` in `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** Two syncs for each file. A command whose reader closes the pipe early no longer ends with status 0.
