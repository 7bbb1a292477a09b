# A revoked token's series stayed if its name got a new token at once

**Found by.** An independent tester with a record of clients' requests (a model), in three of three trials.

**How it showed.** After `revoke token ada` and `token ada` within three seconds, the old token's whole series stayed, and counted against the new one's limits.

**The cause.** A series knows only its token's name. The leader deletes it if that name is revoked at one of its reviews, and a new token's record replaced the revocation.

**The fix.** The server that gets a new token for a revoked name asks a majority for the series, and answers 503 while that name has any. `driftwell token` waits that out.

**What was weighed.** Our first design numbered the revocations in each token's record and in each series. A server of 0.6 would have given a new series no number, and the leader would then have deleted it.
Waiting deletes nothing, and changes no format.

**The test.** `tests/cluster/test_series_of_a_replaced_token.py`.

**The cost.** Such a `token` takes about three seconds longer. A server of 0.6 does not wait, nor does one that has yet to hear of the revocation.
