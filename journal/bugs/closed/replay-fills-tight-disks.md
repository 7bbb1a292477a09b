# A replay beside the run kept tight disks full

**Found by.** `test_a_shown_step_comes_back_beside_a_large_run_after_a_server_is_lost`, once replays computed beside the run.

**How it showed.** A run took 97% of what five disks of 25 MB allow, and one server was lost. A shown step then answered 503 for minutes, while epochs ended several times a second because a disk was full.

**The causes.** We printed a store's catalog whenever its disk was five sixths full, and found three. Each row adds one change, and gives trials on four crowded cores.

| Change | Steps that came back | Time that they took | Epochs ended by a full disk, in a trial |
|---|---|---|---|
| Each run has log files of its own. A file is deleted whole, so the slow replay's short log had kept all that the run wrote meanwhile | 3 of 6, within a minute | 18 to 22 s | 0 to 27 |
| A step's records wait, for up to half a suspicion timeout, while a disk that is two thirds full is being compacted. Logs that should have had 6 changes had 12 to 18 | 5 of 7, within 40 s | 2 to 7 s | 0 to 13 |
| A server reports what its disk held when it last had no garbage. And the last second of steps is no longer held once the fullest disk is over 70% | 6 of 6 | 1.7 to 2.4 s | None |

We first took the shared files for the whole cause. The third was the one that lasted: a server that passed 85% for a moment handed over all of its slices. Their new bases took the next server past 85%, and the first took them back.

**The tests.** That one, unchanged, and `Store.TheLogOfASlowRunKeepsNoneOfAFastRunsOnTheDisk`.

**What it costs.** Runs that write at the same moment no longer share a sync. The leader hears of a disk that really fills up to one collection later.
