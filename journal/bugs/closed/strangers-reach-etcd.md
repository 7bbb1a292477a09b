# Strangers and revoked labs could reach etcd

**Replaced.** [etcd has been deleted](../../decisions/deleting-etcd.md), and with it what this entry says about it.

**Found by.** An independent review of 951aeee.

**How it showed.** A lab with an expired invitation sent 700 MB to each voter's etcd after its revocation, which cost kept steps. A stranger's
unfinished handshakes made an etcd take 2 GB of memory.

**Cause.** etcd listened to the network itself. It accepted any certificate of the pool, read the revocation list only when a connection opened, and
did not limit handshakes.

**Fix.** etcd has only Unix sockets. The server listens on its ports (`PeerGate`), and passes on only the connections of that etcd cluster's voters.
It checks them for revocations ten times a second. At most 64 handshakes are under way, and the address with the most loses its oldest. The revocation
list is gone. The tunnel comes from the unfinished redesign of the consensus.

**Test.** `tests/cluster/test_etcd_ports.py`.

**Cost.** Each message between voters passes through one more thread at each end, which was not measured. The voters' URLs have changed, so old and
new voters cannot form one etcd cluster.

The fix and its tests went when [etcd was deleted](../../decisions/deleting-etcd.md).
