# A snapshot kept its mark of doubt after a recheck had settled that

**Found by.** An independent tester of storage (a model), in two of two pools.

**How it showed.** Snapshots that were written between `revoke` and a successful `recheck` were still downloaded as `unconfirmed`. No recheck can settle a run from such a file.

**The cause.** A download replaced the stored mark only if the step was not sound.

**The fix.** The receipt notes that its file was written with a mark, and a download then removes that from its copy if the step is sound. We did not stop storing the mark, since files are also taken straight from the servers' folders.

**The test.** `test_a_doubt_that_is_settled_leaves_the_snapshots_that_were_written_meanwhile` in `tests/cluster/test_serving_snapshots.py`.

**The cost.** A receipt has a new field, and each download of such a file needs scratch room for a copy. The stored file keeps its mark, and so does the download of one that release 0.6 wrote. Export that step instead.
