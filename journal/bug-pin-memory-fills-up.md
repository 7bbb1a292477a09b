# One token or member could fill the servers' memory of pins

**Found by.** An independent review of 0.3.0, by reading.

**How it showed.** Servers remember pins and releases, so that `revoke` can [restore the pins that a member has ended](bug-false-steps-outlast-a-revocation.md). After 72,000 renewals or releases by one token, they remembered no more for anybody.
`revoke` would then miss a true pin, or undo a true release. A hostile leader could also invent many pins of a token and end them. `revoke` restored 32 of those, which is all that a token may hold, and then could not restore the true one.

**Cause.** The lists had one limit for all owners, and kept their oldest entries. And a pin that a server had only seen in the configuration counted as much as one that a client had asked for.

**Fix.** A full list drops the oldest entry of the owner that has the most. Each server also lists the pins that its own clients have asked for, which no member can add to. `revoke` restores those first. It believes the others only if
their token has no more unreleased pins in all than it may hold.

**What is left.** A pin that the revoked member has made in the name of a true token lasts until that token releases it, or for up to an hour, and counts against the limits on pins. It looks just like a true pin that a researcher asked that member for, and to end it could cost that researcher a step. Only a signature by each client could tell them apart, and a token
cannot sign. That case is in `tests/known_issues/test_pins_in_a_tokens_name.py`.

**Test.** `PinMemoryTest`, whose cases about one token fail with the old memory, and `test_invented_pins_are_not_restored_in_place_of_true_ones`, which fails on 0.3.0.

**Cost.** `/v1/admin/pins` has the new list `asked`, which takes as much memory as each of the others at most.
