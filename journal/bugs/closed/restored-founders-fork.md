# Restored founders formed a second pool

**Found by.** An independent review of 951aeee.

**How it showed.** The first lab's two machines were restored, with their credentials, to the time when they were the only members. They elected a leader,
denied a committed step, confirmed a submission and committed steps. The two pools stayed apart even without a cut, and no alert said so.

**The cause.** With all of its old members present, the quorum asked for nobody else. The only guard was a note beside the credentials, which was restored too.
Each server also replaced its invitation's seeds with the members that it knew. And no leader ever looked for another.

**The fix.** A restarted membership that lacks one of its seeds does not lead without `trust-disks`. A seed stays in the credentials until it has been seen enrolled.

If all members and seeds are restored and cut off together, no fix is possible: their disks and their messages equal those of a young pool after a power cut,
which must go on. That fork now ends at the first contact. The configuration lists its cold starts, leaders call their oldest absent members, and a server
stops when it hears from a member that its cold start did not know. See [the protocol](../../../docs/internals/protocol.md#old-disks).

**The tests.** `test_restored_founders_wait_for_the_seed_that_they_do_not_list`, `test_a_fork_that_nobody_could_tell_ends_with_an_alert_at_the_first_contact`, and the
simulator's `restored-founders` and `restored-membership`. The last two of these show the fork that nobody can tell. Storms now restore whole machines too.

**The cost.** A pool with a seed that never joined needs `trust-disks` after every outage. A leader sends one more datagram every two seconds while a member is absent. The
configuration and the servers' answers have new fields. After a cold start, the holder of a valid invitation can stop the pool by claiming to be a forgotten member, until it is revoked.

**With expired invitations.** At first the restored servers heard the call only if the caller's invitation had not expired, since they must refuse any outsider with an expired one.
The caller now shows [a reference](server-that-missed-enrolments.md) that they signed before they forgot it. `test_a_fork_also_ends_when_the_invitations_of_the_others_have_expired` shows that.
