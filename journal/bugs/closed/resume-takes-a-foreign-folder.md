# A folder of another pool replaced a stopped run

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of a stopped run's three servers' folders was restored from the backup of another run. `run --dir` overwrote the
metadata in the two sound folders, computed the other simulation, and exited with 0. The first run was gone for good.

**Cause.** A resume took the newest configuration in any folder, whichever pool it was of, and then relabelled it.

**Fix.** Every command that reads a stopped run refuses folders of several pools, names them, and changes nothing.

**Test.** `test_a_folder_of_another_pool_destroys_nothing` in `tests/cluster/test_resume_from_wrong_folders.py`. It failed before the fix.
