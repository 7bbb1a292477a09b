# A loop of `with step.pin()` used up the token's pins

**Found by.** An independent tester of the clients.

**How it showed.** The 33rd block of a loop waited for over a minute in an idle pool, and threads ended with `Unavailable`.

**Cause.** The end of a block only stopped the renewals, so its pin counted for 80 s more.

**Fix.** The end of the block releases the pin, [in the way that harms no other user of the token](python-released-the-users-pin.md).

**Test.** `test_a_pinned_block_gives_its_place_back` in `tests/cluster/test_late_releases.py`. It fails without the fix.

**Cost.** One more request for each block.
