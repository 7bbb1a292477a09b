# The fault harness passed campaigns in which servers crashed

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review made the victims of `terminate` and `damage_live_disk` abort, and both the campaign and its checker passed.
It also found that the checker failed a sound record of 2,000 particles, for 400s that were correct.

**The cause.** A fault that kills and restarts a server never looked at how the process had ended, and nobody searched the logs.
The clients asked for IDs up to 5,000, however many particles there were.

**The fix.** Whenever the harness kills a machine, it notes a crash if the server had ended by itself with another status than 0. At the end it kills
all machines, and searches the logs for failed assertions and the reports of sanitizers. A crash fails both the campaign and the checker.
The clients ask only for IDs that the run has. With 5,000 particles or more, their questions are the same as before.

**The tests.** `tests/faults/test_stage.py`, and a forged crash in `test_checker.py`.

**The cost.** None.
