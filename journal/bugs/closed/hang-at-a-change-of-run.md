# A thread that hangs while the pool changes runs cost 7 s

**Found by.** An independent tester's check of the promises, in the campaign with seed 942.

**How it shows.** A worker's fault should cost at most two steps and 2 s. While lost steps were being restored, one worker's compute thread hung, and the run made no step for 9 s. It then went on by itself.

**The cause.** The leader [tells a blocked server to give up](blocked-server-costs-seven-seconds.md) only once the epoch has stored a step, since that server might otherwise have the only copy of a slice.
Until then the server's own limit of 7 s applies. Each change of run opens an epoch, and short turns of replays change runs about twice a second. So a hang often meets an epoch that has stored nothing yet, though every slice has its copies.

**The fix.** The prepare round has found who holds each slice, so the leader now spares any server that has no slice's only copy. It does so only once until a step is stored again, or a pool whose disks are all slow would lose one server after another.

**Its limit.** A server that hangs while it has the only copy of a slice is still waited for, as it must be.

**The test.** `tests/cluster/test_hang_at_a_change_of_run.py`. Before the fix it took 7.2 s for the run to go on.
