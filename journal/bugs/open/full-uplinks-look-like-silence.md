# Full uplinks looked like silence (open in part)

**Found by.** An independent tester, who put each of five servers behind an uplink of 10 Mbit/s with a queue of 50 ms.

**How it showed.** With 400,000 particles and no fault, the pool did not commit step 0 in 80 s. Over 20 epochs ended because one server heard nothing from another.

**The causes.** There were three.

1. Probes share one TCP connection with the slices. They go first, but cannot pass what the kernel holds already, and that was up to 1.25 MiB for each link. On such an uplink this takes 4 s to send, and a peer counts as silent after 0.9 s.
2. A full queue drops packets. It also lengthens the round trip, and so TCP's timeout. Two losses in a row then stopped a link for over a second.
3. On such links every message seems overdue, so the leader found somebody to blame by chance.

**The fix.**

1. Each link has a send window (`platform/network/send_window.h`). The kernel gets about twice what the link delivers in a round trip and 50 ms, counting both what it has sent and what it has not. The rest waits in the outbox, where probes pass it.
2. A silence counts only beyond what the link's measured queueing delay explains.
3. While over a third of the servers report busy links, nobody is relieved for delays, and the leader does not blame its own lab for them. Before, the links had to be full nearly all the time.

The first part alone left one or two false alarms a minute. An earlier attempt, commit 0bdd97c, limited only the unsent bytes. It was undone because [a server with a low `--bandwidth`](../closed/low-bandwidth-keeps-a-server-out.md) was thrown out again.
By a reading of the code, that server looked for held-back packets after a single frame to each peer, and a small frame did not use up its allowance.

**What is left.** False alarms are now rare, but have not ended. The test passed 18 runs by itself and one run of the full tests. In the next, one epoch ended because the leader heard nothing from a sound server. On crowded cores it fails about once in twenty runs.
A log of the kernel's state of every link, ten times a second, showed four causes.

1. The kernel makes packets of up to 64 KiB. The sender's own queue, when nearly full, refused one for 1.4 s, while it took the smaller ones of other links. Probes waited behind it.
2. A link keeps the window that it earned while it had the uplink to itself. One handed the kernel 370 KB at once, and then got a tenth of the uplink.
3. The allowance for a queue ends as the queue empties, though the silence began while it was full.
4. A server that got no CPU for most of a second was truly silent.

**What was tried for those.** Frames were cut to a sixteenth of the window and written so that the kernel cannot join them, which ended the first cause. The window of an idle link shrank while its round trip showed a queue, and the allowance was kept for 2 s.
With all three, none of 36 runs had a false silence. But in one of them a sound server was relieved for its delays, which is worse, and which none of the runs without the changes showed. The changes also touch every write of every link. So they were not kept.

**A second attempt.** The allowance now lasts for as long as the silence does, which ends the third cause. 132ea72e also doubled the timeout of a server whose own uplink was full.
We ran 14 pools at once on two cores of an overloaded machine, where servers stood still for up to a second. Both programs had false silences, in four pools each. That trial says little about links, and it showed no gain, so we took the longer timeout back.

**A third attempt.** In 9c563a54 a server with a full uplink asked [witnesses](gaps-pass-their-bound.md), and waited up to four more timeouts while any of them heard the silent one.
We ran seven pools with that change beside seven without it, four times, on a few cores of an overloaded machine. Each kind had a false silence in 4 pools of 28, so we took it back.
Six of those eight failed in the run's first three seconds. The witnesses' own links are then full too, so they may have confirmed the silence wrongly, but we did not establish that. The first two causes remain.

**A fourth look.** We logged the kernel's state of every link again, to design an exact allowance for the first two causes. Ten pools that started together on four cores had false silences in five, and in six the next time.
But in all six logs the link had under 400 bytes outstanding in the samples that we read, and a server's network thread had missed its ticks for 0.4 s or more as the run began. That is the fourth cause, and the crowded trials above may have measured the same.
When the pools started 6 s apart on those cores, none of 24 had a false silence. So we had no case of the first two causes by which to judge a change, and made none. A connection of their own for probes remains to be tried.

**The tests.** `tests/known_issues/shared_uplink_test.cpp`, which is expected to fail, `tests/cluster/test_saturated_uplinks.py`, `send_window_test.cpp`, `ASilenceCountsOnlyBeyondWhatAFullQueueExplains` and `ManyBusyLinksCountAsSlow`.
By hand, the run also went on without a false alarm with a queue of 20 ms, with one of 1 s, and with a million particles. All trials used the congestion control BBR, since the test machine allowed no other.

**The cost.** A server that hangs behind a full queue is noticed up to 1.5 s later. A new link starts with a window of 32 KB, and needs a few round trips to widen it. Each frame costs one more system call.
Where other traffic keeps a queue of well over 100 ms full, the servers' links yield to it.
