# The files of series were not scrubbed

**Found by.** An independent tester of damaged files (a model).

**How it showed.** A series' rows were deleted and its order was damaged on a running server. Neither was repaired in 13 minutes.

**Cause.** Orders were read only at the start, and rows only on demand. A keeper saw that its file was missing, but then believed the open
file.

**Fix.** Every server compares its orders' files with its memory, and each keeper reads its rows again, in about ten minutes or less. A
series that lacks rows is opened again, and so copied.

**Test.** `test_files_that_nobody_reads_are_repaired` in `tests/cluster/test_series_lose_nothing.py`.

**Cost.** The reading, which may come from the page cache. After a revocation the scrub has all series computed again, which used to wait
for a reader.
