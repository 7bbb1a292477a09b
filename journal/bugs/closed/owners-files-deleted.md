# `run`, `doctor` and `server` deleted the owner's files

**Found by.** An independent review of 951aeee.

**How it showed.** With `--dir /var/lib`, a server would have deleted the owner's own `etcd`. It also emptied `digests`.
`doctor` deleted `DIR/doctor`. If a folder had anything called `founding`, `run` deleted its `snapshots`, `logs` and `keys`.

**Cause.** Each took a common name as proof that it had made the folder.

**Fix.** Every removal, rename and truncation in `src` was read, and now takes only what Driftwell made:

- A server removes only entries with its own 16-digit names from `etcd`, `digests` and `scratch`. It refuses to replace a
  foreign `pid` file, or foreign files in `--credentials`.
- `doctor` makes a folder with a fresh name.
- `run` marks its `founding` folder. Only with that mark does it clear away an attempt, and never logs or snapshots.
- Resuming with fewer servers removes only a server's own parts, and only from folders called `server-N`.
- `query --out NAME` no longer uses `NAME.partial`. A pool's key is never replaced because its certificate is missing.

**Test.** `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** An unfinished founding by an older program has no mark, and must be removed by hand.
