# A snapshot that is copied straight from a server's folder has the mark of its day (open)

**Found by.** The author of [the marks in downloads](../closed/doubt-did-not-follow-a-file.md) (a model), by reading.

**How it shows.** A revocation casts doubt on a step after its snapshot was written. A download of that snapshot has the mark, but the file in the server's folder has none, so it looks sound. Likewise, such a file keeps a mark that a `recheck` has settled.

**Why no fix is whole.** A doubt can arise at any time, and a file that has been copied or taken away before then is out of the pool's reach. So is the folder of a server that is down, and the pool no longer knows the standing of a deleted run's steps.

**What was weighed, and not built.** Running servers could mark their files of living runs anew. That would mend only copies that are made after it has ended, and it has these costs:

- One revocation can put every step of every run in doubt, so all snapshots would be written again, and once more after the `recheck`. A hostile leader could order that at will.
- A file and its receipt cannot be replaced in one move, and both holders would do it at the same moment. A power cut could then damage both copies, of a step that may be too wrong to replay. That risks a loss for the sake of a mark.

**What to do.** Fetch snapshots through `/v1/snapshots`, or compare a copied file's step with the run's `record`.

**The test.** `tests/known_issues/test_mark_of_a_copied_file.py`, which is expected to fail.
