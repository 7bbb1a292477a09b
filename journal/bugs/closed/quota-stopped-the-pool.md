# A disk quota stopped the pool

**Found by.** An independent review of what the code assumes about outside things (by a model), in release 0.8.

**How it showed.** Three servers each had a quota of 250 MB and no `--disk`. The run stopped at step 702 of 1,200, the pool lost its leader, and `stop` got a 503.

**The cause.** A quota does not show in `statvfs`, so the pool saw ample room. A write beyond it fails with `EDQUOT`, and only `ENOSPC` made the cache and the spare file give way.

**The fix.** Both errors mean a full disk, and a server takes its quota as its capacity, so the pool's rules for room apply. It learns the quota with a probe: whenever its folder has grown by a half, it allocates a file as large again, up to 2 GiB, and deletes it at once. If that is refused, six bisections find the quota. A known quota is tried again every 30 s, and a write that meets it sets it too.

**What failed.** We first learnt the quota only from the write that met it. Commands and queries then worked, but the run still stood for good: its disks were wholly full of logs, so thinning could compact nothing.
A second tester found that our first probe killed a server under `ulimit -f`, so it now keeps within that limit.
`quotactl_fd` would tell the quota without a probe, but not on NFS or Lustre, and no kernel at hand could test it.

**Its cost.** Writes wait during a probe, which happens a few times in a server's life and then once for each further GiB at its peak. A server with `--disk` probes only after it has met a quota. Where `fallocate` is lacking, a quota is learnt only when it is met, so give `--disk` there.

**The test.** `tests/cluster/test_disk_quota.py`, in which a preloaded library plays the quota. One case lowers it suddenly, and one lets a run grow toward it.
