# A stalled stripe with no pieces left stopped its whole link for a minute

**Found by.** Repeating the unit tests on crowded cores. `HarmedStripes.LoseAndReorderNothing` with stalled stripes failed in 1 of 200 runs, after [the kernel's timing had been taken out of it](network-tests-failed-by-chance.md).

**How it showed.** One direction of a link carried nothing but urgent packets, until its stripe was closed as unused after 60 s. Nothing was lost.

**A wrong guess.** We first took it for one more fault of the test. A print of the connections' counts in 3 failures of 300 showed otherwise: one stripe had 200 to 500 kB unacknowledged, no pieces, and counted as sound.

**The cause.** A piece that is late on one connection is sent again on another. If the first copy then arrives, the peer's receipt releases the piece, while the second connection still holds its bytes.
A stripe counted as stalled only if one of its *pieces* was late. So those bytes took up the link's send window for as long as they were not acknowledged.
A lost packet would have ended that, since TCP sends it again. It takes a stripe whose far end has stopped reading, as behind a stuck proxy.

**The fix.** A stripe is stalled if any of its bytes are late. It is given up after 2 s of that, as it is for a piece without a receipt.

**The cost.** None.

**The test.** `StriperTest.AStalledStripeWhosePiecesAreConfirmedHoldsNothingUp`, in virtual time.
