# One token or member could fill the servers' memory of pins

**Found by.** An independent review of 0.3.0, by reading.

**How it showed.** Servers remember pins and releases, so that `revoke` can [restore the pins that a member has ended](false-steps-outlast-a-revocation.md). After 72,000 renewals or releases by one token, they remembered no more for anybody.
`revoke` would then miss a true pin, or undo a true release. A hostile leader could also invent many pins of a token and end them. `revoke` restored 32 of those, which is all that a token may hold, and then could not restore the true one.

**Cause.** The lists had one limit for all owners, and kept their oldest entries. And a pin that a server had only seen in the configuration counted as much as one that a client had asked for.

**Fix.** A full list drops the oldest entry of the owner that has the most. Each server also lists the pins that its own clients have asked for, which no member can add to. `revoke` restores those first. It believes the others only if
their token has no more unreleased pins in all than it may hold.

**Pins in a true token's name.** Invented pins could take all 32 places of a token for an hour after the revocation. `revoke` now marks each pin that no remaining server was asked for. Such a pin lasts as before, but takes a place only once its token renews it.

**What is left, and why it stays.** That pin still takes its room on the disks, and one of the pool's 6,400 places, until its token releases it, or for up to an hour. It looks just like a true pin that a researcher asked the revoked member for, and to end it could cost that researcher a step. Only a signature by each client could tell them apart, and a token
cannot sign. That case is in `tests/known_issues/test_pins_in_a_tokens_name.py`.

**Test.** `PinMemoryTest`, whose cases about one token fail with the old memory, and `test_invented_pins_are_not_restored_in_place_of_true_ones`, which fails on 0.3.0. `test_invented_pins_take_none_of_a_true_tokens_places_and_no_pin_ends` covers the places.

**Cost.** `/v1/admin/pins` has the new list `asked`, which takes as much memory as each of the others at most. A hold has a new field, and there is a new command for it.
A true pin is marked too if its server has restarted or does not answer, so a token can have over 32 pins for an hour after a revocation.
