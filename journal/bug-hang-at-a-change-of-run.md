# A thread that hangs while the pool changes runs costs 7 s (open)

**Found by.** An independent tester's check of the promises, in the campaign with seed 942.

**How it shows.** A worker's fault should cost at most two steps and 2 s. While lost steps were being restored, one worker's compute thread hung, and the run made no step for 9 s. It then went on by itself.

**The cause.** The leader [tells a blocked server to give up](bug-blocked-server-costs-seven-seconds.md) only once the epoch has stored a step, since that server might otherwise have the only copy of a slice.
Until then the server's own limit of 7 s applies. Each change of run opens an epoch, and short turns of replays change runs about twice a second. So a hang often meets an epoch that has stored nothing yet, though every slice has its copies.

**The fix that we would make.** The prepare round has found who holds each slice. `Leader::review_block` could spare any server without which that step is still whole. This has not been tried.

**The test.** `tests/known_issues/test_hang_at_a_change_of_run.py`, which is expected to fail. It took 7.2 s for the run to go on.
