# `run` ended with status 0 and no word when its snapshots were skipped

**Found by.** An independent review of 951aeee.

**How it showed.** With an unwritable snapshot folder, none of three snapshots was written, and `run` printed only its steps.

**Cause.** A skipped snapshot raises an alert in the pool's status, but `run` never printed alerts, and stops the pool at its end.

**Fix.** The pages of history that `run` follows carry the alerts. It prints each once, and ends with status 1 if a
snapshot was skipped while it ran. `status` of a stopped folder shows that alert too.

**Test.** `test_a_run_whose_snapshots_were_skipped_fails_and_says_why` in `tests/cluster/test_true_successes.py`.

**Cost.** Two new fields in the binary form of a page of history.
