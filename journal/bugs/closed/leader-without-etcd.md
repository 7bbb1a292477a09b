# A leader whose etcd could not commit kept the lead

**Replaced.** [etcd has been deleted](../../decisions/deleting-etcd.md), and with it what this entry says about it.

**Found by.** An independent review of 951aeee.

**How it showed.** Another program took the two ports of the leader's etcd. In a second case the leader's date was three days behind, so its etcd took every other certificate for invalid. Both times the leader
founded etcd clusters for ever, and five healthy servers committed nothing.

**The cause.** The leader is always a voter, and it stepped down for a lost etcd only if its disk was full too.

**The fix.** `CommitWatch` times how long stored steps wait for etcd, across epochs and whatever the reason. After 20 suspicion timeouts the leader steps down, and sooner if its own etcd dies in
two foundings in a row. It tells the next leader, which names it in the status and gives it no seat for ten minutes. If etcd is slow everywhere, each server waits twice as long in each further term, so the pool still comes to commit.

**The test.** `test_a_leader_whose_etcd_cannot_start_lets_another_lead` in `tests/cluster/test_hangs.py`, and the simulator's situation `leader-without-etcd`.

**The cost.** A wrong date costs about 20 s. A server's status has a new field.

The fix and its tests went when [etcd was deleted](../../decisions/deleting-etcd.md).
