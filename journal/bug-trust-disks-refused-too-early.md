# `trust-disks` was refused just after the pool had asked for it

**Found by.** The project's own tests.

**How it showed.** On a busy machine, a server said that the run waited for `trust-disks`, and refused that command a quarter of a second later.

**The cause.** A server that defers to a candidate repeats the candidate's reason for the wait. By reading, a second server that had just started then
replaced the true reason with its own first one, that it was looking for the leader.

**The fix.** A server that waits for the operator keeps that reason if the candidate has had no campaign yet, or had its last one without this server.

**The test.** `test_after_an_outage_a_bare_majority_goes_on_only_at_the_operators_word`, which shows the bug only now and then.

**The cost.** None.
