# A submitter's run was refused for headers that its snapshots never have

**Found by.** A developer (a model), who ran the testers' scripts again. One could no longer be staged.

**How it showed.** A Plummer sphere of 25,000 particles with seven snapshots counted 30.3 MB, and was refused under `--disk 30MB`. Release 0.6 accepted it, and it fits.

**The cause.** [Our fix for tiny snapshots](tiny-snapshots-passed-a-submitters-disk.md) counted the headers of all six types of particle for every file.

**The fix.** A file counts 8 kB, and 4 kB for each type that the run can have. `plummer` and `collapse` have one. Other models and files still count six, since the leader cannot afford to parse every run's model for each count.

**The test.** `test_snapshots_count_no_headers_for_types_that_the_model_lacks` in `tests/cluster/test_submitters.py`. Another test there still compares the count with the files' true sizes.

**The cost.** None.
