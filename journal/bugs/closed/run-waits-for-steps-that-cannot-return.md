# `run --dir` waited for ever for steps that could not be recomputed

**Found by.** The author of [an earlier fix](run-ends-before-its-steps-are-back.md), who noted it as its cost.

**How it showed.** The command brought back a run that faulty servers had computed. The replay gave other digests, and the command never ended.

**Cause.** It waited until each lasting step could be read, and a lost step answers with 503 for good.

**Fix.** It ends with status 1 and names the step, once every server has said that it lacks some steps, and the pool has no way left to recompute them.

**Test.** `tests/cluster/test_bringing_back_a_lost_run.py`, which fails on 0.6.

**Cost.** None.

**What went wrong on the way.** The first test deleted the only start of a run from a file. The command refuses that before it starts the pool, so a tester's script of the same kind had not shown the bug either.
