# A revocation made a server with an old membership lead a pool of its own

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of three servers was paused while four more joined. Its two old peers died, and the operator revoked their lab, which was two of seven servers. The paused server woke, took them for two of three,
stopped counting them, and led alone. It showed an old step as the newest, and confirmed a submission that the true pool never had. Even without a revocation it never rejoined.

**Cause.** A server forgot a revoked majority by its own list of members, and the signed record did not say whether the operator had given `--force`. And a server without a leader ignored the true leader's roll call.

**Fix.** Only a forced revocation lists the remaining members, as the operator's command saw them. A server stops counting revoked members only if its own remaining members are exactly those. A server without a leader
now asks to join whoever calls the roll.

**Test.** `tests/cluster/test_old_memberships.py`.

**Cost.** A new field in the record. If several revocations together cut off a majority, the last must be forced. `--force` through a server that is itself out of date is still the operator's word, so the refusal
that asks for it now says how to tell.
