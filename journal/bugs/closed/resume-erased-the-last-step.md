# The resume that `run` advises erased a last step

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After Ctrl-C and `driftwell run --dir DIR`, a run passed its last step, and the next run never got its turn.

**The cause.** A resume without `--steps` always cleared the last step.

**The fix.** A last step that still lies ahead stays. A finished run goes on without end, as before.

**The test.** `test_a_resume_keeps_a_last_step_that_lies_ahead` in `tests/cluster/test_interrupted_runs.py`.

**The cost.** To lift a last step that lies ahead, give a later one.
