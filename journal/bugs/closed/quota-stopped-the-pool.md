# A disk quota stopped the pool

**Found by.** An independent review of what the code assumes about outside things (by a model), in release 0.8.

**How it showed.** Three servers each had a quota of 250 MB and no `--disk`. The run stopped at step 702 of 1,200, the pool lost its leader, and `stop` got a 503.

**The cause.** A quota does not show in `statvfs`, so the pool saw ample room. A write beyond it fails with `EDQUOT`, and only `ENOSPC` made the cache and the spare file give way.

**The fix.** Both errors mean a full disk. A server also takes what it holds at an `EDQUOT` as its capacity, so the pool's rules for full disks apply. Every 30 s it tries to allocate an eighth more, with its own writes held off, and so learns of a raised quota.
`quotactl_fd` would tell the quota in advance, but not on NFS or Lustre, and no kernel at hand could test it.

**What is left.** The quota is learnt only when it is met, and anew after a restart, so the run can wait for room once. `--disk` avoids that. Without `fallocate`, a raised quota needs a restart.

**The test.** `tests/cluster/test_disk_quota.py`, in which a preloaded library plays the quota.
