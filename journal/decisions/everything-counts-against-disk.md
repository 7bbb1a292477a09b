# Everything counts against `--disk`

An independent audit found 671 to 817 MB in the folders of servers that had `--disk 300MB`. The limit covered only the
store. Snapshots, etcd's data and the files in which large answers are put together lay beside it.

The pool plans with two numbers for each server, the bytes used and the capacity. The other files could go into either.

- **Files that stay lower the capacity.** That is what happens anyway when the file system is the limit, so the planner
  needs no new rule. Counted as used, they would leave it planning for kept steps in room that it does not have.
- **Files that are being written count as used.** If they lowered the capacity, one large download could make the pool thin
  out its kept steps, and a researcher's query would destroy data. They are granted only up to 70% of the usable space, and
  the number of kept steps stops growing at 75%.

Snapshots are never deleted, so they get a quarter of the capacity and are then skipped, with an alert. A quarter is a
judgement, and not the result of a measurement.

etcd sets 128 MB aside when it starts, and has no setting for that. Counting it in full would leave a server with `--disk 100MB`
nothing at all. So the store always keeps 150 MB, or all of a smaller limit, and a limit below about 300 MB is exceeded by etcd's files.
