# A member that was away while the others were replaced twice never rejoined

**Found by.** An independent tester of the operator's tools (a model), in three of three pools.

**How it showed.** One member left for a while. Three newcomers took the places of the other three, and three more took theirs. Once the invitations had expired, the first member refused every present one, until its folder was emptied.

**Cause.** A server accepted [a reference](server-that-missed-enrolments.md) only from a member that it knew.

**Fix.** A server that joins also keeps a chain: the reference of the oldest member, and the chain that this member got when it joined. Each server in it was a member when the one before it joined, so one of them was a member when any absent server left.
A server without a leader follows the chain until it meets a member that it knows. Every server on the way must be neither revoked nor removed, as far as it knows. A server with a leader follows no chain.

**What remains.** A greeting has room for about seven links, so a member that stays away while all others are replaced more often than that needs a present member as its `--seed`.
So it does if it knows that a server in the chain was revoked, or if all members that it knows had left before the upgrade to 0.9.

**Cost.** The references in a greeting take up to 3 kB, and took up to 1.5. A server without a leader may check one more signature for each link. The answer to a request for a reference has changed, within wire version 15.
A former member can vouch for an outsider to a server that has heard neither of its enrolment nor of its removal. That only opens a link, and enrols nobody.

**Test.** `test_a_member_rejoins_after_all_others_have_been_replaced_twice` and `PeerAuthorizerTest.OnlyAServerWithoutALeaderFollowsAChainOfReferences`.
