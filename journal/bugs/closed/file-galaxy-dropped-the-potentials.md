# An encounter with a galaxy from a file dropped its external potentials

**Found by.** An independent tester (a model), in release 0.8.

**How it showed.** The encounter's key `external` named a halo. The run had none, and a satellite on a circle of 40 kpc was at 95 kpc after 0.4 Gyr.

**The cause.** Such an encounter is opened as a file, which has no defaults. Only `G` was taken from the model's text.

**The fix.** Both `G` and the potentials are read from the text, by the function that the model itself uses, before any file is opened. The softening and the time step, which are the text's other defaults, must be given as flags there anyway.
A galaxy's file that comes from a run in potentials gets a note if the encounter names none. There is no cost.
A second tester found that this first changed the rounding of such a file under physics version 12 too. That version has its bits back.

**The test.** `tests/cli/test_files_in_external_potentials.py`.
