# A control run had another time step than its encounter

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** With a finer `disc_softening`, `alone=1` of a galaxy without a disc got a default step 2.25 times as long.

**The cause.** The step went by the least softening of the types that were present.

**The fix.** From physics version 11 on, it goes by the softenings and hole substeps of the whole encounter.

**The test.** `test_a_control_run_has_the_time_step_of_its_encounter` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
