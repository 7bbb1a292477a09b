# One failed replay failed a series

**Found by.** A reviewer of the causes by reading, and then an independent tester (both models).

**How it showed.** A faulty server spoiled a replay, and the series answered 409 until it was ordered again.

**Cause.** The first failure of a single step's replay was final.

**Fix.** The series tries nine times in four minutes, and says why it waits. It fails at once only if the step is known to be wrong.

**Test.** `test_a_series_outlasts_a_replay_that_faulty_servers_spoil` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** A series that cannot be made fails four minutes later.
