# A split export said that it had written a file which held an older export

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `export --out step.hdf5 --particles-per-file 100` reported that it had written `step.hdf5`. That file still held an earlier export, so a run that went on from it began at another step.

**The cause.** The message gave the name of `--out`, and not that of the parts. Nothing looked at a file of that name.

**The fix.** The message names the first part. A split snapshot is refused, before any work, if a file has the very name of `--out`. That file is not removed, since it may be the input.

**The test.** `test_a_split_export_names_its_first_part_and_leaves_no_older_export_under_the_given_name` in tests/cli/test_replacing_split_snapshots.py.

**The cost.** A script that writes a whole and a split snapshot under one name must use two.
