# A server that left beside a full disk set off a storm of epochs

**Found by.** An independent tester of the fixes to room on disks.

**How it showed.** One of three servers had a full disk, and another got SIGTERM. The pool opened 1,025 epochs in 25 s, and the run stood still. Version 0.3.0 does the same.

**The cause.** Only one machine was left to work, so a server that was draining had to take the second copies. The balancer could not tell one that leaves from one that is full. The full one refused the write, which ended the epoch, and the next plan chose it again.

**The fix.** In that case the balancer is told that a full server has no room, so it prefers the one that leaves.

**The test.** `test_a_server_that_leaves_beside_full_disks_neither_stops_the_run_nor_costs_a_kept_step`. The tester's own case now takes four epochs.

**What it cost.** The server that leaves goes on storing steps, so it can take its full two minutes to go. The run then waits for room.
