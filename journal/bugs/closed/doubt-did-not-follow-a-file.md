# The mark of doubt did not follow a snapshot into a new run

**Found by.** It was known, and an independent tester (a model) showed it.

**How it showed.** After a lab was revoked, a scheduled snapshot that Python downloaded had no mark in its files. A run from it gave no warning. A run from a marked export warned once, and its exports and its record looked sound.

**The cause.** A stored snapshot never changes, so it lacked any doubt that arose later. A run had no place for the mark of its input.

**The fix.** A server sends a copy with the present mark if the step is not sound. The worst mark of an input's files, or of an encounter's galaxies, becomes a label of the new run, and every step of that run and its branches has at least that standing. `evolve` marks its output likewise.

**The test.** `test_a_later_doubt_goes_into_a_downloaded_snapshot_and_all_that_follows_from_it` in tests/cluster/test_serving_snapshots.py.

**The cost.** Such a download needs scratch room for one file, and its size may differ from the listed one. No recheck lifts the mark of an input: recheck the first run, and export again.
A file that is copied straight from a server's folder has only the mark of its day. A PNG and a `.npy` are still marked only by the answer's header, and lines already written to `steps.jsonl` are not changed.
