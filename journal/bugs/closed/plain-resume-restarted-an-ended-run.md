# A plain resume restarted the operator's ended run

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** Only a submitter's run was under way. `run --dir` set the operator's finished or stopped run going again, with no last step.

**The cause.** The choice of the run to resume saw only the operator's runs, and fell back on the default one.

**The fix.** If any run is under way, a resume without `--run` or `--steps` leaves ended runs as they are.

**The test.** `test_a_plain_resume_for_a_submitters_run_leaves_an_ended_run_alone` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** None.
