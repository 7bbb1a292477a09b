# Two virtual machines on one host count as two, and a checkpoint can lack its third copy (open)

**Found by.** A review of the promises (a model), by reading.

**How it shows.** A step is committed once two machines have it, and the pool tells machines apart by their boot IDs. Each virtual machine has its own, so both copies can lie on one host, and go with it.
Separately, a checkpoint should have three copies, and is confirmed with two while no third disk has room.

**Why no fix is possible.** A hypervisor gives its guests no identity of their host that a program could rely on, and may move them while they run. Short round trips do not tell one host from one rack. Counting all virtual machines as one would keep a pool in a cloud from ever committing a step.
A third copy needs room that is not there. A checkpoint that waited for it would leave the run with only an older one, so repair adds the copy when there is room, and `short_of_copies` counts it until then.

**What limits the harm.** Copies go to two labs whenever the pool has two, and labs seldom share a host. Within a lab, give servers that share one the same `--machine`.

**The test.** `tests/known_issues/test_machines_that_share_a_host.py`, which is expected to fail. Its servers state different machines, as two virtual ones would.
