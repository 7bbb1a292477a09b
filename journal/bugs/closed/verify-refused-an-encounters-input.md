# `verify` refused the true input of an encounter

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** An encounter with a galaxy from a file had run in Astropy's kiloparsecs and solar masses. `verify --ic` said that its input was none of the record's steps.

**The cause.** The verifier passed no units, but an encounter's particles depend on them.

**The fix.** For a model or an encounter it also tries the record's units, as all three flags and as that of velocity alone, since the flags decide whether a file's h counts.

**The test.** `tests/cluster/test_verifying_encounters.py`.

**The cost.** A wrong encounter is opened up to nine times before it is refused, where it was three.
