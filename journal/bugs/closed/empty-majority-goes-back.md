# A majority on empty disks took the pool back in silence

**Found by.** An independent tester of the protocol.

**How it showed.** Two of three servers committed step 40 and a second run while the third was down. Both returned on empty folders, and the third on its own.
All three then showed step 20, with no alert, and gave a final 404 for the rest. The same happened if the two had only been started before their disks were mounted.

**The cause.** The presence of every member was enough for a quorum, even of those that said that their journals were empty or damaged.

**The fix.** If such servers are a majority, the pool waits and names them. It goes on once enough of them are back on their own folders, or at the operator's `trust-disks`.

**The tests.** `test_a_majority_on_empty_disks_waits_for_its_folders_or_for_the_operator`, and `QuorumTest.AllMembersAreNotEnoughIfAMajorityOfThemHasLostItsJournals`.

**The cost.** A pool that loses most of its disks at once needs `trust-disks`, even if the other disks happen to know every commit.
