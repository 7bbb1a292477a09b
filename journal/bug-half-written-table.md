# A table that was half written in one block was read with zeros

**How it showed.** A writer declared `Masses` without chunks, wrote half of it and closed the file. The input was accepted, and
half of its particles were massless. A binary file that was given its full size first and filled later did the same.

**Cause.** HDF5 allocates a whole block at the first write to it, and keeps no record of which values were written.
[The reader's check](bug-missing-values-read-as-zeros.md) sees only blocks that are absent.

**The choice.** A half-written file equals, byte for byte, a valid one whose massless tracers come last. We once concluded that
no fix was possible. But a wrong refusal costs one flag, and a wrong acceptance costs a run. So such a file needs `--accept-zero-rows`.
Refusing every zero would stop each cold start, so the rule (`formats/zero_rows.cpp`) asks for values that are followed only by zeros. It lets these pass:

- A type whose velocities or masses are all zeros: a cold start, or tracers.
- One last row, such as a black hole at rest at the origin, and a type of under 16 particles.
- Massless particles, at rest or not, after only one or two bodies of their own type. The first rule refused this common set-up, which one of our own tests uses.
- Zeros that are scattered through the table, if chance would put that many at its end once in a million times or more.
- An export whose digest is right.

The check sees batches and not formats, so it covers them all. It is made at the end of each file of a split snapshot.

**What it misses.** A writer that stopped one row short, or exactly between two types in a block of velocities or masses.

**What stays open.** We expected the first test of this bug to pass now, and it did not. It deletes `Masses` before it declares the table again, and HDF5
gives the new table the old one's bytes. So its unwritten rows were never zeros, but the old masses of 0.25. That file equals, byte for byte, a whole one
with two masses, which is an ordinary input. `tests/known_issues/test_half_written_table.py` keeps the case.

**Test.** `tests/cli/test_doubtful_inputs.py`. It fails with release 0.5.0.
