# A revoked token's series stay if its name gets a new token at once (open)

**Found by.** An independent tester with a record of clients' requests (a model), in three of three trials.

**How it shows.** After `revoke token ada` and `token ada` within three seconds, the old token's whole series stay, and count against the new one's limits. Nothing is lost, and the new token can delete them.

**The cause.** A series knows only its token's name. The leader deletes it if that name is revoked at one of its reviews, and a new token's record replaces the revocation.

**Why it stays.** We designed a fix, but did not build it. A token's record and each series would name the last revocation, and the leader would delete the series with an older one.
But a server of 0.6, or one that lags, would give a new series no number or an old one. That series would then be deleted, which is worse than this bug.

**The test.** `tests/known_issues/test_series_of_a_replaced_token.py`.
