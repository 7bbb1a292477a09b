# A note from a second founding stopped the true pool

**Found by.** An independent review of 951aeee.

**How it showed.** A pool had been founded twice, and the mistaken server was emptied, as the guide says. At the next failure of any server, the true pool stopped for good.

**The cause.** The note of the last membership, which lies with the credentials, named no founding. The server reported it for as long as it ran, and one such report denied every quorum.

**The fix.** The note names its founding, and counts only in that pool. A server stops reporting it once it has caught up. A doubt no longer denies a quorum that the
other servers make on their own.

**The test.** `ANoteOfALaterMembershipCountsOnlyInItsOwnPoolAndOnlyAfterAnOutage`.

**The cost.** The note has a third number. A note without it is read as before.
