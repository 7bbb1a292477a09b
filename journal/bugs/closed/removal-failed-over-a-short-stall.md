# A removal failed over a stall of seconds, and blamed a leader that was there

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it showed.** Three of five servers stalled for 5 to 11 s, and a removal that was under way ended with status 2. In a healthy pool it printed "no leader has
answered". `recheck` on full disks also ended with status 2.

**The cause.** Each new epoch judges a departure again by who is present. A request that has run out looked the same as one that no leader took. Every refusal counted as
bad input.

**The fix.** The leader still calls the departure off, since the pool may need that server. But the refusal says that it had been granted, and the command then orders it
anew for 30 s, after which it ends with status 1. A server that is in touch says that the departure is not over yet. `recheck` ends with status 1 for lack of room, which
has no test.

**The test.** The second test of `tests/cluster/test_defaults_and_patience.py`.

**The cost.** A departure that truly lacks a majority fails 30 s later.
