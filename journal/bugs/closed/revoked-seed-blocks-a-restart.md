# A revoked majority left no note of its going, so the next outage needed `trust-disks`

**Found by.** An independent tester of elections and old disks.

**How it showed.** `revoke --force` took out three of five servers, one of them a seed. After the next outage both remaining servers were present, but they waited for `trust-disks`.

**Cause.** A revoked majority is dropped without removals. A restarted server doubts a membership that neither lists one of its seeds nor has its removal.

**Fix.** The configuration gets a note for each member that is dropped so, and that counts like a removal.

**Test.** `test_a_pool_restarts_by_itself_after_a_majority_with_a_seed_was_revoked`.

**Cost.** A few bytes for each dropped member. A pool in which an older version dropped a seed still needs `trust-disks`.
