# Repair can stay a few kept steps behind a run for good (open)

**Found by.** The simulator, with `--seed 4100692` at b7f74f93: "the pool does not repair its old steps: the status says that 9840 bytes lack copies".

**How it shows.** After all faults have healed, four to seven steps lack a copy for over 100 s, while a branch advances. Repair copies steps all the time, and none is lost. Several of the servers share one machine.

**The likely cause.** We have only read the trace. New kept steps seem to lack a copy when they are made, and to come as fast as repair mends them. We do not know whether release 0.6 does the same, since a seed replays only with the same code.

**What is left to do.** No fix was tried. Find out why the plan does not place that copy, and stage the situation.

**The test.** `tests/known_issues/test_failing_seeds.py`. It shows the bug only while the seed keeps its history.
