# A submitter took over the name of the operator's run

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** A submitter's own client brought a replaced run back, whose name the operator had used since. The name then answered for the submitter's run.

**The cause.** Only the command line checked the name.

**The fix.** The leader checks it. The run's own replacement may still share the name, but only if the signer may change that run too. Followers do not check this,
because a replacement shares its name lawfully.

**The test.** `test_a_run_that_comes_back_takes_no_name_from_the_operator` in `tests/cluster/test_submitters_own_clients.py`.

**The cost.** None.
