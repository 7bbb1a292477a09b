# A hung thread or disk stopped the run for 7 s

**Found by.** An independent review of 951aeee, and the later checks of the promises.

**How it showed.** One worker's fault should cost at most two steps and 2 s, and that of the leader two steps and 5 s. A thread or a disk that hung cost 7.3 to 7.6 s.

**The cause.** A server judged its own work alone. It could not tell its own hang from a disk that is busy for everybody, nor whether the others could do without it, so its limit had to be long.

**The fix.** The leader knows both. A server tells it of any job or disk operation that has been blocked for a third of the suspicion timeout. Once the block has lasted a whole timeout, and the step is late by as much, the leader tells
the server to give up. It does so only if few servers have lately been blocked, if the rest have a majority, two machines and enough memory, and if the epoch has stored a step. The leader allows itself three timeouts.
A thread that runs, or waits for a core, is never blocked, so neither crowded cores nor long steps count. In all other cases the old limit of 7 s applies.

**The tests.** `test_a_workers_hung_thread_costs_at_most_two_steps_and_two_seconds` in `tests/cluster/test_hangs.py`, which was expected to fail before. The simulator's `hung-queue` and `hangs-again` now demand the promised gap, and no longer allow 15 s.

**The cost.** Two new messages. A single sound disk that stalls for over a second now costs an epoch, and its server rests for 3.6 s or more. Before, the whole pool waited for it.

**Its limit.** A hang on several servers at once still costs 7 s. [A hang as an epoch opens](hang-at-a-change-of-run.md) and [a thread that spins](../open/gaps-pass-their-bound.md) were mended later.
