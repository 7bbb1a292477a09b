# A refused `leave` or `remove` could end with status 0

**Found by.** An independent tester of the fixes (a model), before any release had the bug.

**How it showed.** Beside a run that advanced, 20 of 30 such commands for a server that does not exist succeeded in silence.

**The cause.** [The fix for retried commands](retried-command-acted-twice.md) keeps a refused request until its refusal is committed. Meanwhile the leader took it
for a departure that was over, since no such member was left.

**The fix.** A request whose outcome is on record gets no other answer.

**The test.** `test_a_refused_departure_is_not_confirmed_while_its_refusal_is_committed` in `tests/cluster/test_repeated_orders.py`.

**The cost.** None.
