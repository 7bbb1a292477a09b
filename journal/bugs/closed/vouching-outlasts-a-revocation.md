# A key that a revoked lab had vouched for kept the lead

**Found by.** An independent tester of the fixes to revocation.

**How it showed.** A hostile member ended the open epoch, and listed a fresh key with an expired invitation among the members' keys. The holder of that key connected and took the lead.
It kept its links after the hostile lab was revoked, and committed a false step.

**Cause.** A server forgot such keys only when a leader sent a new configuration, which a hostile leader need not do. The keys were not bound to names either.

**Fix.** Each entry of the list now holds a key, a name and a lab. Whatever was vouched for ends when the access list changes, and honest members then send their lists again.
A list is ignored if it came from or through a server that is no longer welcome. So neither the revoked server nor its guest can renew the word in the moment before its links close.

**Test.** `PeerAuthorizerTest.ARevocationEndsWhatWasVouchedFor` and `PeerAuthorizerTest.AMembersWordCountsForOneNameAndLab`.

**Cost.** The list, which no release sends, is longer by the names. After a change of the access list, a server without a leader may lose a link until a member has answered its next request to join.
