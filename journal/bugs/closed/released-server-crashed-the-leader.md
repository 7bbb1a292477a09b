# A removed server that was still in the tree crashed the leader

**Found by.** The simulator, with seed 1505 at 942c03a7. The code is the same in release 0.7.

**How it showed.** The leader ended with an uncaught `std::out_of_range`. Another server would then take the lead, so it cost time and no data.

**The cause.** An epoch opened with a server whose removal was half done, and its second append dropped that server from the members. The leader then released it from the participants.
But the tree of the appends changes only when a step is stored, so it still had the server. The next append took it for a newcomer, and looked it up among the participants.

**The fix.** A server that has been released is not considered for enrolment.

**The test.** `GoesOnWhileARemovedAndReleasedServerIsStillInItsTree`.
