# A token that was revoked while the pool had no leader kept its pins

**Found by.** An independent tester with a record of clients' requests (a model), in two of two trials.

**How it showed.** `revoke token` failed, and said that the servers would pass the revocation on. They did, but the token's pins stayed, and it could no longer release them.

**The cause.** The release was a second command, which only the command line sent, once a leader had confirmed the first.

**The fix.** The leader releases a token's pins and replays in the append that commits its revocation. The command line still sends its release, for a leader of 0.6.

**The test.** `tests/cluster/test_pins_of_a_revoked_token.py`.
