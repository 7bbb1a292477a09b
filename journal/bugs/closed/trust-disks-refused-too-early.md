# `trust-disks` was refused just after the pool had asked for it

**Found by.** The project's own tests.

**How it showed.** On a busy machine, a server said that the run waited for `trust-disks`, and refused that command a quarter of a second later.

**The cause.** A server judged the command by the reason for the wait that it had last heard, which could be out of date. One that had just started said that it was looking for the leader,
and one that deferred to a candidate repeated what that candidate had found in its last campaign.

**The fix.** Unless it knows that the pool waits for the operator, a server first holds a campaign without the operator's word. It acts on that word if the campaign ends in such a wait, and otherwise
refuses with the reason that it has just found. A waiting server also keeps its own reason in its status if a candidate has had no campaign yet, or had its last one without this server.

**The tests.** The simulator's `trusted-at-once`, which failed on all of its 20 seeds. `test_after_an_outage_a_bare_majority_goes_on_only_at_the_operators_word` showed the bug only now and then.

**The cost.** A refusal for lack of a majority takes one campaign, which is a few seconds at most.
