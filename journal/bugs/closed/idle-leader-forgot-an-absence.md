# An idle pool whose leader kept restarting never copied an absent server's snapshots

**Found by.** The simulator, with seed 42 of `--small-caps` at 75f50505.

**How it showed.** A server stayed away, and the same leader restarted twice in each hour of waiting. The snapshots kept one copy for good.

**The cause.** The wait goes by the pool's clock, which is stored only when the configuration changes. Nothing changed in that pool, so each new process went on from the same reading. In 150 s the clock gained 7 s.

**The fix.** While a server is awaited, the leader commits the catalogue again whenever the configuration has not changed for five minutes.

**The cost.** At most twelve more changes of an idle pool's configuration for each absence.

**The test.** The last phase of the simulator's seeds with `--small-caps`.
