# A deleted run's snapshot cannot be written again (open)

**Found by.** The author of [the care for such snapshots](../closed/deleted-runs-snapshots-were-lost.md) (a model), by reading.

**How it shows.** A file of a deleted run's snapshot loses both of its copies before repair has made another. An alert names the snapshot, but the file stays lost.

**Why no fix is possible.** A living run's file is written again from its steps. A deletion frees those steps, which is its purpose, so the file's two copies are all that is left.

**The test.** `test_an_alert_lasts_while_a_deleted_runs_snapshot_has_lost_a_file` in `tests/cluster/test_deletion_and_lost_snapshots.py` demands the alert.
