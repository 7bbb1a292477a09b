# A second revocation of the same member marked sound steps

**Found by.** An independent tester (a model).

**How it showed.** After `revoke server d`, a recheck and a new run, `revoke lab d` removed nobody. Yet it undid the recheck, and marked the new run `unconfirmed`.

**The cause.** The leader knew a repetition only by the record's name, and otherwise asked whether that name had ever been a member.

**The fix.** A former member does not count if another revocation, of its name or of its lab, is in force. Nor do the guests of a revoked lab, or the members that a forced revocation has dropped, once their steps have been marked.

**The tests.** `tests/cluster/test_repeated_revocations.py`, and `FormerMembers` for forced revocations.

**The cost.** None. A member that is still enrolled counts each time, since nothing shows that its steps were marked.
