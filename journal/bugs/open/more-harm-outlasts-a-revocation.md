# More harm outlasts a revocation (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A false snapshot with a matching receipt [is copied](../../decisions/handing-snapshots-over.md), and outlasts its writer. [Invented slices](../../decisions/checking-copies.md) take room. If over half of the disks were emptied during the attack, `revoke` takes the false side.

**What was done.** [The false clock](../closed/clock-near-its-overflow.md), which this entry also listed, is fixed. No fix was built for the rest.

**Why the rest stays.** A snapshot's receipt is its writer's word, so only reading every file back and summing its particles can refute it. A server must not do that, since HDF5 is not safe on a stranger's bytes, and `revoke` would have to download every snapshot of the pool.
To check one, compare the digest that `evolve --ic FILE --steps 0` prints with the run's record.
A store cannot tell an invented slice from a true one, since only all slices together add up to the commit.
It would have to delete slices of a held step on a leader's word, and the next hostile leader could then delete true ones, which [the floor](../../../docs/internals/trust.md#the-floor) is there to prevent. And servers with emptied disks have no evidence but each other.

**The tests.** `tests/known_issues/test_false_snapshot.py` and `tests/known_issues/test_invented_slices.py`. None stages the emptied majority.
