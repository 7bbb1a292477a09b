# A split export said that it had written a file which held an older export

**Found by.** An independent tester of the operator's tools (a model), and another of the clients.

**How it showed.** `export --out step.hdf5 --particles-per-file 100` reported that it had written `step.hdf5`. That file still held an earlier export, so a run that went on from it began at another step. An export with fewer parts than the one before left the higher ones, and yt then mixed two steps.

**The cause.** The message gave the name of `--out`, and not that of the parts. Nothing looked at a file of that name.

**The fix.** The message names the first part. Once the parts are in place, Driftwell's own older snapshot of that name is removed, with any further parts. Any other file of that name is refused before the work. The first fix refused both, which would have stopped scripts that export again and again.

**The test.** `test_a_split_export_names_its_first_part_and_leaves_no_older_export_under_the_given_name` in tests/cli/test_replacing_split_snapshots.py.

**The cost.** A script that writes a whole and a split snapshot under one name must use two, or loses the whole one.
