# A revoked majority went on as a pool of its own

**Found by.** An independent tester of the operator's tools.

**How it showed.** Three servers of five were revoked with `--force` while one of the other two was down. The command failed for lack of a leader, and the three went on committing steps and answering clients.

**Cause.** The revoked servers were told last, after a leader had confirmed the revocation. They are a majority, so they needed nobody else.

**Fix.** `revoke` tells them before it asks for a leader if they are half of the pool or more, and in any case before it fails. Honest servers then refuse each other and exit.

**Test.** `test_a_revoked_majority_stops_even_if_the_others_cannot_lead_yet`, which fails on 0.2.0.

**Cost.** None.
