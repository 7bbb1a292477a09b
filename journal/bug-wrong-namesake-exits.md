# The restored server can exit in place of the old one that wakes (open)

**Found by.** A test that failed once, and an independent review of that failure.

**How it shows.** A server hangs, its backup is started elsewhere and gets work, and the old process wakes within seconds. The restored one then exits, and the old one stays. By the logs, both could exit.

**The cause.** It is inferred from the logs. A member whose link to the hung process still counts as live goes on refusing the restored one. That makes it look for its namesake again, although another member has welcomed it.

**What a fix needs.** A rule that picks exactly one of two processes when each is welcome to some members. None has been tried, for lack of time.

**The test.** `tests/known_issues/test_namesake_after_a_short_hang.py`, which is expected to fail, but shows the bug only when it loses the race.
