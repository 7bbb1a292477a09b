# Python raised `StepGone` for a step that was being restored

**Found by.** An independent review of 951aeee.

**How it showed.** After two disks were lost, a pinned step and the latest one both raised `StepGone`, although the pool had them back 13 s later.

**The cause.** The package turned every 503 with `Driftwell-Replay` into `StepGone`, and caught that only for a step from `run.at`.

**The fix.** Such a refusal is retried like any other 503. A step from `run.at` follows the replay with a progress bar, as before.

**The test.** `test_a_step_that_is_being_restored_is_waited_for` in `tests/python/test_client.py`.

**The cost.** None.
