# After the forced revocation of a majority, the pool did not restart by itself

**Found by.** An independent tester of the protocol.

**How it showed.** Three of five servers were revoked with `--force`, and the other two were restarted. They waited for `trust-disks`, because "the seed d is no member".

**The cause.** A revoked majority leaves the membership without a removal. The others kept those servers as seeds for up to a minute, and for good if they restarted in that time.

**The fix.** A server chooses its seeds anew as soon as a member has gone in that way. It also stops awaiting a seed that its own disk lists as a member.

**The test.** `test_after_the_forced_revocation_of_a_majority_the_rest_restart_by_themselves`.

**The cost.** None.
