# The cluster configuration grew with each deleted run

**Found by.** An independent tester of long use.

**Cause.** The configuration kept the signed order that deleted each run, of several hundred bytes, for good. A server that has been away needs proof that a run is gone, and every server needs it to refuse the run's old submission.

**What was rejected.** A signed list of the living runs, or a date before which all are gone, would come from a server, and a hostile one could have any run deleted by leaving it out.
Forgetting orders after a week would let a hostile leader delete runs on every server that has been stopped for that long.

**Fix.** Runs are numbered in the order of their submission, and every server now checks that a number is used once and never changes. Each deletion names the numbers of all deleted runs, as ranges.
The command line takes those from the earlier orders, whose signatures it checks, so an order covers no run that its signer has not deleted. It also names the date of the last earlier deletion, and no submission from before then counts as new.
The leader then drops the earlier orders. What stays is one order for the operators and one for each submitter, with a range for each unbroken series of the runs that they deleted.

The number of the run that is being deleted is a server's word, as the ID that belongs to its name has always been. Orders of earlier releases are not forgotten.

**Tests.** `tests/cluster/test_many_deleted_runs.py`, and `AForgottenRunStaysDeletedAndNoOtherGoesWithIt` for absent servers and hostile leaders.
