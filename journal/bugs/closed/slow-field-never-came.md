# Beside a run, a `field` of many points never came

**Found by.** An independent tester of the clients (a model).

**How it showed.** Python's `field` with 10,000 points on 700,000 particles raised `Unavailable` after 226 s. With a patient client, we then asked for 5,000 points on the latest step of 200,000 particles.
That takes 4 s of CPU time in a finished run. Beside the run it used 14 s, and failed after over five minutes.

**The cause.** Such work gets a small share of a busy server, so it takes minutes. Python hung up on a server that was silent for so long, which threw the work away.
And nothing renewed the step during the one long scan, so a step that is not kept could go meanwhile.

**The fix.** Python waits for `field`, `rotation-curve`, `expansion` and `force-check` for as long as the server is alive. The server renews the step while it sums. Our case was then answered in 84 s, for the step at which it began.
We did not repeat the tester's larger case, or try a long `expansion`.

**The tests.** `test_sums_of_gravity_are_waited_for` in `tests/python/test_what_is_asked.py`, and `tests/python/test_slow_field.py`, which needs `DRIFTWELL_LONG_TESTS`.

**The cost.** The step stays on the disks for as long as the query runs. The query is no faster.
