# Full uplinks look like silence (open)

**Found by.** An independent tester, who put each of five servers behind an uplink of 10 Mbit/s with a queue of 50 ms.

**How it showed.** With 400,000 particles and no fault, the pool did not commit step 0 in 80 s. Over 20 epochs ended because one server heard nothing from another.

**The cause.** Probes share one TCP connection with the slices. They go first, but cannot pass what the kernel holds already, and that was up to 1.25 MiB for each link. On such an uplink this takes 4 s to send, and a peer counts as silent after 0.9 s.

**What was tried.** Commit 0bdd97c had each link adapt its frames, and the kernel's limit on unsent bytes, to how fast the kernel took them. In two trials the pool then committed its first step within 9 and 14 s, and went on.
But some gaps were longer than 15 s, and after a crash one or two epochs a minute still ended because of a sound server. With it, [a server with a low `--bandwidth`](bug-low-bandwidth-keeps-a-server-out.md) was also
thrown out again and again, so it was undone.

TCP keeps up to 300 KB in flight on each link, overruns the queue, and holds the probes back while it sends the lost packets again. A cure probably needs a connection for probes alone, or must count arriving data as an answer. Neither was tried.

**The test.** `tests/known_issues/test_saturated_uplinks.py` shows it, and is expected to fail.
