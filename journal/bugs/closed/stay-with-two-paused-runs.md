# `run --dir --stay` refused to start a pool with two paused runs

**Found by.** An independent tester of the operator's tools.

**How it showed.** The command asked for `--run`. But `--run` resumes that run, so there was no way only to start the pool.

**Cause.** The command chose the run to follow by the rule for resuming one, also when it was to resume none.

**Fix.** In that case it follows the default run.

**Test.** The second test of `tests/cluster/test_resuming_one_of_several_runs.py`. It was seen to fail without the fix.
