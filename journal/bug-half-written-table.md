# A table that was half written in one block is read with zeros (open)

**Found by.** An independent tester of the fixes to physics and files.

**How it shows.** A writer declares `Masses` without chunks, writes half of it and closes the file. The input is accepted, and
half of its particles are massless. The same goes for the rest of a chunk that was written in part.

**Cause.** HDF5 allocates a whole block at the first write to it, and keeps no record of which values were written.
[The reader's check](bug-missing-values-read-as-zeros.md) sees only blocks that are absent.

**Why no fix is possible.** We wrote one file with half of a table, and another with that half and then zeros. The two files
are equal byte for byte. The second is a valid input, since tracers have no mass and a cold start has no velocities. So a reader
that refuses the first refuses a valid input. Half-written IDs are refused as duplicates, and a writer that
sets a fill value of NaN has its other tables checked too.

**Test.** `tests/known_issues/test_half_written_table.py`, which is expected to fail.
