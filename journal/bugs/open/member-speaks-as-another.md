# A member can speak as any other member (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** It claims to forward the message. So it can plant the answer to a wide query, release others' pins, have an honest server barred, and make a starting server exit. It can also use a command that it has held back. [The page on security](../../../docs/concepts/security.md#what-a-hostile-member-can-do) admits all of this.

**What was tried.** A server dropped each forwarded packet whose origin it could reach by a sound direct link. At least four tests of the network layer then failed, among them `RpcTest.GoesAroundADeadLink`.
The sender learns of a dead link before the receiver does, so an honest detour looks just like a forgery. The change was undone. It would also have protected no pair of servers without a direct link.

**Why it stays.** A server cannot refuse forwarded packets, since closed labs, large pools and detours depend on them. Each could carry a proof of its sender, which needs a key for each pair of servers and a new wire version.
But that alone would prevent little of the harm above. Any member may become the leader. In its own name it may release pins for a token, offer a shared answer and refuse a starting server, and as a relay it passes on the leader's messages and sums others' results.
So the fix is a protocol that tolerates liars, and the promises assume that there are none.

**The test.** `tests/known_issues/test_forged_senders.py`.
