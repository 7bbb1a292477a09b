# Researchers' commands kept the run waiting for minutes

**Found by.** Two working days on 80 machines, one with eb82e7a and one with 6f0f7aca.

**How it showed.** The run stood still for 126 s and for 89 s, with no alert. Every server had ended its step, and no further plan came.

**The cause.** The leader had held the steps, in order to turn to a replay. It changes runs or servers only at a moment when everything is committed.
But researchers who waited for that replay sent 8 to 35 commands for replays each second, and each needs an append. One always came while the last append was under way, so the moment never came.
The logs do not show the leader's state. We inferred this from the code and from the commands in the logs, and then staged it.

**The fix.** Such commands, and read barriers, now wait while an append is under way. They are carried out once it is committed and the leader has reviewed the epoch. They still go into the very next append, so they take no longer.

**The test.** The situation `ceaseless-commands`. With the commands carried out at once, one of its first three seeds never changed runs in 150 s.
