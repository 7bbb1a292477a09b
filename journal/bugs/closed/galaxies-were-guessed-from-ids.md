# Galaxies were guessed from the bits of IDs

**Found by.** An independent tester (a model), who rebuilt situations from public bug reports.

**How it showed.** An encounter took a satellite from a file whose IDs were random keys of 63 bits. `groups` and `centres` left it out, and its host got its mass.
Another file numbered its three types from 1e13, 2e13 and 3e13. `groups` took each type for a galaxy, and listed seven groups for two galaxies.

**The cause.** Each query guessed from a sample of the IDs whether their high bits number galaxies. It said no if any low bits passed 2^39, and yes for any high bits up to 1,024.

**The fix.** `formats/galaxy_numbers.h` decides once, from all IDs, when the input is checked. The run's label `last_galaxy` and the snapshots' attribute `LastGalaxy` record the highest number, and an encounter needs no guess.
We record that number and not a flag, so that an export whose IDs were replaced afterwards shows it. A file without a record goes by the manual's rule, and a note gives the decision.
That rule allows gaps up to 16 galaxies, and low bits up to 2^32, so that a part which another tool has cut from an encounter keeps its galaxies. IDs that are a type's number shifted by exactly 40 bits cannot be told from galaxies.
A run of an older release has no record, and keeps the old guess, as do its branches.

**The cost.** Three operations for each ID of an input, which we did not time.

**The tests** are in `tests/cluster/test_galaxy_numbers.py`.
