# The overdue snapshots of a fast run never caught up

**Found by.** The simulator, with seed 31 of `--small-caps`, in three of its histories.

**How it showed.** After a storm, about 60 snapshots were overdue, and their steps were no longer kept. The pool had written only three quarters of them 150 s later.

**The cause.** Each got a replay of its own. That takes 3 s however short it is, since the leader rests between its inventories. The run had made a snapshot due every second.

**The fix.** One replay passes up to 16 overdue steps, or about 12 s of computing, and keeps them as it does for a series. The writers check each against the run's digest.
A step that cannot be read from such a stretch gets a replay of its own. So does each one in a pool whose writers still run 0.6.

**Wrong guesses.** We twice took one of the leader's own pauses for the cause. The seed then passed, but only since it had got another history with a smaller backlog.

**The cost.** A stretch takes room for its log. If the pool refuses that, it replays one step at a time as before. Lost snapshots are still written again one by one.

**The test.** That seed, among those of `--small-caps` in CI.
