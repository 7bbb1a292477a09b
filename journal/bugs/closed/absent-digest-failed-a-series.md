# A series failed for good while the only server with a digest was away

**Found by.** An independent tester (a model), by reading. The author of the fix then staged it.

**How it showed.** Two of three servers had lost their files of digests, and the third was down. A series of an old step failed with a 409, "no server has the digest".

**The cause.** A digest counted as lost once a majority had answered without it. But the digests of thinned commits are plain files, which no majority need have.

**The fix.** A request for a replay, and a query on a replayed step, get a 503 unless the digest is found or every member has answered. A series waits after a 503.

**The test.** `test_a_series_and_a_replay_wait_for_the_only_server_with_their_digest` in `tests/cluster/test_digests_stay_safe.py`. The test after it keeps the 409 for a digest that every server lacks.

**The cost.** A step whose digest is truly lost gets a 503 in place of the 409 while any member is absent. `/v1/record` still lists such a step as null, since a record of version 0.1, and the checks of `revoke`, must not wait for every member.
