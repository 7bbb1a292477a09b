# Full uplinks look like silence

**Found by.** An independent tester, who put each of five servers behind an uplink of 10 Mbit/s with a queue of 50 ms.

**This bug is partly open.**

**How it showed.** With 400,000 particles and no fault, the pool did not commit step 0 in 80 s. Over 20 epochs ended because one server heard nothing from another.

**The cause.** Probes share one TCP connection with the slices. They go first, but cannot pass what the kernel holds already, and that was up to 1.25 MiB for each link. On such an uplink this takes 4 s to send, and a peer counts as silent after 0.9 s.

**The fix.** A link now adapts its frames, and the kernel's limit on unsent bytes, to how fast the kernel takes them (`src/platform/network/frame_size.h`). Each write is marked as the end of a record, since the kernel otherwise adds to the last one beyond its limit.

**The test.** `FrameSize.AnUrgentPacketWaitsOnlyAMomentAtAnySpeed`.

**What it cost.** A new link, and one that has just stalled, sends a few dozen small frames before it is back at its full size. The effect on a fast pool was not measured.

**What is still open.** In two trials the pool then committed its first step within 9 and 14 s, and went on. But some gaps were longer than 15 s, and after a crash one or two epochs a minute still end because of a sound server.
TCP keeps up to 300 KB in flight on each link, overruns the queue, and holds the probes back while it sends the lost packets again. A cure probably needs a connection for probes alone, or must count arriving data as an answer. Neither was tried.
`tests/known_issues/test_saturated_uplinks.py` shows it, and is expected to fail.
