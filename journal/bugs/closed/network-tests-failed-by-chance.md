# Two tests of the network failed by chance

**Found by.** An independent tester, who ran about 20,000 tests of `platform` on crowded cores after CI had refused a delivery in that program. CI's output did not name the test, so it is not proven that either was the one.

**How it showed.** `AnUrgentPacketOvertakesALargeOne` failed in 5 of 4,431 runs, with too small a count of bytes. `AreDialledForAPeerThatCannotCallAndEndWhenItsBurstsDo` failed in 1 of 372, with three stripes for four.

**The causes.** The product has no race in either case.

1. The first test read the sender's count as soon as the receiver had the packet. The sender's thread counts after its write has returned, and can lose its core in between.
2. The tests of stripes and of the connection pool have a virtual clock, but use the kernel's TCP, which keeps real time. A needless probe for a loss made the product replace a stripe, as it should. An acknowledgement that was 40 ms late in real time could be a second late in virtual time.

**The fix.** The first test waits for the same count. The others supply the measurements of their path (`NetworkConfig::gauge`), and their clock stands still while the kernel has bytes under way (`await_kernel`).
Supplied measurements alone would not do: after a real loss the kernel waits for 200 ms, in which the virtual clock would pass the 2 s after which a stripe is given up.
Three tests that freed a port, or used a fixed one, now hold theirs.

**The cost.** The product makes one indirect call for each measurement, beside its system call.

**The tests.** With the sender's thread delayed after its last write, the first test failed in 10 of 10 runs, and now in none. With one large packet in 15 dropped, the second failed in 6 of 8, and now in none.
`Stripes.OneThatHasLostAPacketIsReplaced` supplies a retransmission on purpose.

**CI names its failures.** Its output now begins and ends with the name and the message of each test that failed (`tests/tools/test_list_of_failures.py`). The list is read from the logs as they grow, and not from JUnit files, which a killed run never writes.
