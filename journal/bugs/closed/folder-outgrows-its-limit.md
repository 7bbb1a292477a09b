# A folder outgrew `--disk 300MB`

**Replaced.** [etcd has been deleted](../../decisions/deleting-etcd.md), and with it what this entry says about it.

**Found by.** An independent review of 951aeee.

**How it showed.** While one etcd cluster replaced another, a folder took 345 MB.

**The cause.** Each etcd allocates 128 MB for its log when it starts, and has no flag against that. Two of them left the store less than its least share. The pool also planned with etcd's room until it had measured it.

**The fix.** Under a limit of less than 5 GB, etcd is started with a seccomp filter that makes `fallocate` fail as unsupported. etcd then leaves its log files sparse, so a new cluster takes almost nothing. The 80 MB to which it can grow are counted from the start.

**The test.** `test_two_etcd_clusters_fit_beside_a_full_store` and `FolderQuotaTest.EtcdCountsBeforeItHasGrown`.

**What it cost.** Under such a limit, a voter whose file system another program fills loses its etcd sooner. A server that is no voter also sets the 80 MB aside. A kernel without seccomp filters behaves as before.
