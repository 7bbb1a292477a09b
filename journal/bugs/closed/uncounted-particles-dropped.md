# A group of particles that the header did not count was dropped

**Found by.** An independent review of 951aeee.

**How it showed.** A file with a `PartType6` group and six counts in its header ran without those particles.

**Cause.** The reader looked only at the groups of types 0 to 5.

**Fix.** It lists the file's groups, and refuses any `PartTypeN` that has rows and no count.

**Test.** `test_particles_that_the_header_does_not_count` in `tests/cli/test_inputs_as_they_are.py`.

**Cost.** None.
