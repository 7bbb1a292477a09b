# A submitter reused a deleted run's ID, and destroyed its snapshots

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** A submitter's own client gave a new run the ID of the operator's deleted run. The new snapshots replaced the old, and the ID answered for the new run.

**The cause.** The client chooses the ID, and the pool forgets the IDs of deleted runs.

**The fix.** Once the pool has deleted any run, a submitter's ID must be a hash of the submitter's name and a seed in the order. We weighed a list of all deleted IDs. It
would grow without limit, and would lack the runs that older releases have deleted. A submitter with its own client could still repeat a seed of its own,
which [was fixed later](repeated-seed-reused-an-id.md).

**The test.** `test_the_id_of_a_deleted_run_is_not_taken_again` in `tests/cluster/test_submitters_own_clients.py`.

**The cost.** Submitters need the new program, or must derive the ID in their own client.
