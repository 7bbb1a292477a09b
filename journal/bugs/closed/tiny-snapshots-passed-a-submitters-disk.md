# A submitter's tiny snapshots took forty times its `--disk`

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** With `--disk 1MB`, runs of ten particles with a snapshot at every step wrote 42 MB.

**The cause.** The count had 64 bytes for a particle, and nothing for a file. A file of ten particles was measured at 11,008 bytes, and each of a run's servers writes one. The forecast also left out the snapshot of the first step.

**The fix.** One function gives the size of a snapshot, for forecasts and for deleted runs. It adds 32 kB for each file and copy, which is an estimate for all six types of particle. The number of files is that of the servers which a side run is given, so the count still follows from what was signed. The first step counts.
A run that does not fit on so few servers is spread over more, and those further files are not counted.

**The test.** `test_the_snapshots_of_a_small_run_count_for_all_that_their_files_take` in tests/cluster/test_submitters.py.

**The cost.** With two copies, a snapshot counts up to 256 kB more, or 2.5% more above 80,000 particles.
