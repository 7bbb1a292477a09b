# Half-written and unclosed files were read with zeros

**How it showed.** A writer declared `Masses` without chunks, wrote half of it and closed the file. The input was accepted, and
half of its particles were massless. A binary file that was given its full size first and filled later did the same.

**Cause.** HDF5 allocates a whole block at the first write to it, and keeps no record of which values were written.
[The reader's check](missing-values-read-as-zeros.md) sees only blocks that are absent.

**The choice.** A half-written file equals, byte for byte, a valid one whose massless tracers come last. We once concluded that
no fix was possible. But a wrong refusal costs one flag, and a wrong acceptance costs a run. So such a file needs `--accept-zero-rows`.
Refusing every zero would stop each cold start, so the rule (`formats/zero_rows.cpp`) asks for values that are followed only by zeros. It lets these pass:

- A type whose velocities or masses are all zeros: a cold start, or tracers.
- One last row, such as a black hole at rest at the origin, and a type of under 16 particles.
- Massless particles, at rest or not, after only one or two bodies of their own type. The first rule refused this common set-up, which one of our own tests uses. See below for when it is refused.
- Zeros that are scattered through the table, if chance would put that many at its end once in a million times or more.
- An export whose digest is right.

The check sees batches and not formats, so it covers them all. It is made at the end of each file of a split snapshot.

**Only one or two masses written.** This looks like tracers round a body, and the system then flies apart. The motions tell the two apart. The dynamical mass, r v²/G from medians,
is about that of the body for true tracers, and a third of N such masses for a half-written sphere. So the file is refused if that mass is over four times the written one and under four times
that of the filled table, and either it is over 1/16 of the latter, or the written rows are no heavier than ordinary particles of another type. A satellite's stream moves fast because of its host,
so the first sign is not used where other types or an external potential can explain the speeds.

**What no rule can decide** is accepted with a line that says how it was read: a cold start with one mass, a writer that stopped one row short, and one that stopped exactly between two types.
We looked at these again after release 0.6. Each has the very tables of an input that the manual promises to accept, so any rule that refuses the one refuses the other:

| The writer stopped | The valid input with the same tables |
|---|---|
| After the first mass of a cold start | Tracers that fall from rest toward one body |
| One row short | A system with a massless probe at rest at the origin |
| Between the velocities of two types | A cold component within a warm one |

The manual of release 0.6 names all three as needing no flag (P378). `tests/cli/test_files_with_two_meanings.py` writes each pair, and the pair below, and checks that no byte differs.

**A table in the place of a deleted one.** We expected the first test of this bug to pass now, and it did not. It deletes `Masses` before it declares the table again, and HDF5
gives the new table the old one's bytes. So its unwritten rows were never zeros, but the old masses of 0.25. That file equals, byte for byte, a whole one
with two masses, which is an ordinary input. We compared such a pair, in HDF5's earliest and latest file formats, and no byte differs. So no reader can detect it.

**A writer that never closed the file.** We had called all of this undecidable, but each of those pairs was closed cleanly, as a tester (a model) pointed out. A writer that is killed, or still runs, leaves a flag in HDF5's superblock.
Such a file now needs `--accept-unclosed` (`tests/cli/test_unclosed_files.py`). In the newest format the library itself refuses it, and names `h5clear`. Old libraries left the flags at 3 in sound files, so that value passes.
A shared `flock` was proposed too. It adds nothing, since the library sets the flag on opening, and also where locks are off. The binary formats have no such mark.

**Test.** `tests/cli/test_doubtful_inputs.py`. It fails with release 0.5.0.

**Is a fix left to try?** No. Each file that is still accepted has the bytes of a valid input.
