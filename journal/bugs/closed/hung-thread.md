# One hung thread froze the pool

**Found by.** An independent review of 951aeee.

**How it showed.** Only the compute thread of one of five servers was stopped. There was no commit in seven minutes, and the status had no alert and showed that server as idle.

**The cause.** The server still answered heartbeats, and every server of an epoch must report each step. Only writes had a time limit. The leader's stall limit opened a new
epoch after five minutes, with the same servers, and stayed doubled for good.

**The fix.** One rule, `ProgressWatch`, replaces the two watches on writes: each server times all of its own work for which the pool may wait, the leader's planning included, and gives up its
part while any is overdue. [The protocol](../../../docs/internals/protocol.md#work-that-makes-no-progress) has the limits. The hard part is to tell a hang from a slow machine. The kernel knows: a thread that has used
CPU time or waits for a core is at work, and so is one whose helpers in oneTBB are. Only the rest counts as blocked. A thread that spins is caught by a second, longer limit.
The stall limit now shrinks again once steps are stored.

**The test.** `tests/cluster/test_hangs.py`, `ThreadActivity` in the unit tests, and the simulator's situations `hung-queue`, `long-writes` and `hangs-in-a-storm`.

**The cost.** A blocked thread still holds up the pool for 7 s, and one that spins for two minutes. The loop reads up to five clocks in each tick.

**A throttled server.** The rule was later tried by hand with one of four servers held to a tenth of its speed for two minutes by `bench/throttle.py`: the founder or another, with 20,000 or 400,000 particles.
In those four trials, of about 5,700 steps in all, no server logged a warning and no epoch ended for a fault.
