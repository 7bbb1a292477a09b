# A change of limits revived a revoked token

**Found by.** An independent tester of the clients (a model).

**How it showed.** `token vera --cores 4` overlapped with `revoke token vera`. The revocation was confirmed, and then the token and its key worked again.

**The cause.** The command signed the record that it had read earlier, with the present time as its serial number.

**The fix.** A changed record gets the earlier serial number plus one, so it ranks below whatever was signed meanwhile. The leader refuses another record with an equal
number, except that a revocation wins a tie. It also refuses a new token for a name whose token is in force, since two overlapping `token ada` both succeeded and left
one token dead.

**The test.** The last two tests of `tests/cluster/test_repeated_orders.py`.

**The cost.** Of two overlapping changes, one is refused and must be given again.
