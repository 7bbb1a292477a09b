# A server that had missed some enrolments could not come back

**Found by.** An independent review of [the fix for expired invitations](expired-invitation-enrols.md), which had caused it.

**How it showed.** One of three servers was down while three more joined, and their invitations expired. Then the other two old servers died. The returning server
refused the newcomers' links, so four of six members could not form a majority. For the same reason [a fork](restored-founders-fork.md) did not end at its first contact.

**Cause.** Only the word of a known member could tell a newcomer from an outsider, and that member had to be present.

**Fix.** That word is now signed and kept. At each start, a server asks four of the oldest members for a *reference* on its key. It keeps up to eight with its credentials, and
shows them in its greeting. A server accepts a link with a reference from a member that it knows and that is not revoked. The oldest members are those that an
absent server knows, so no chain of references is needed.

The review of this code found a second fault. A server compared a new configuration only with the last that it had accepted. If an honest leader gave up a removal that was
accepted but not committed, the old member looked new, and its invitation had expired. The committed configuration now counts too.

A third fault showed once on a loaded machine. A restored server found the fork before the fork's first epoch had committed. It then counted the next epoch as news of the pool,
and refused the true members for good. Now no commit counts as news while a server knows that it is in a fork, and a cold start is recognised in whichever epoch first commits it.
We inferred this from the logs, and a case of `MetadataLog` stages only the second half.

**Test.** `test_a_server_that_was_away_forms_a_majority_with_members_whose_invitations_have_expired_since`, `test_a_fork_also_ends_when_the_invitations_of_the_others_have_expired`,
and new cases of `PeerAuthorizerTest` and `ConfigCheckTest`.

**Cost.** A new call, a new file in the credentials, and up to 1.5 kB more in a greeting. Until it is revoked, a hostile member can let the holder of an expired invitation connect, though
not enrol. If every member that a server knows has left before any present one joined, that server needs a present member as its `--seed`.
