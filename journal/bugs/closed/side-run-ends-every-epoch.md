# A small side run stopped the main run

**Found by.** An independent tester of permissions (a model).

**How it showed.** The main run took most of the memory. A fast galaxy of 4,000 particles with a fixed split kept overflowing one server, and the main run gained no step in 60 s.

**Cause.** A side run's overflow, like its errors and its stalls, ended the whole epoch, and so discarded the main run's step. The side run got previews for only eight steps, and overflowed again before the main run could finish one.

**Fix.** A setback ends only its own stint. The side run then asks for a new epoch, which waits for the active run's steps, and until each other side run has gained one. The operator's runs wait for no submitter's.
Each further overflow gives four times as many steps a preview.

**Test.** `test_a_side_run_that_overflows_a_servers_memory_does_not_stop_the_active_run` in `tests/cluster/test_runs_fail_alone.py`, which times out on 0.6. In the tester's script the main run gained 14 steps in 126 s, on a busy machine where a step alone took 12.6 s. No test stages the stall of a side run.

**Cost.** A side run that has been set back waits for up to a few of the other runs' steps.
