# Damage to a snapshot of an older version goes unnoticed

**Found by.** The author of a related fix.

**This bug is open.**

**How it shows.** A file that was written before [receipts had checksums](bug-damaged-snapshot-served.md) is listed and served even if it has been cut or changed.

**The cause.** Nothing has recorded its bytes. A checksum that is taken now would vouch for any damage that it has already.

**What could be done.** A server could read the particles of such a file, and compare their tally with the receipt or the commit. That has not been tried, for lack of time. Until then, replay the step and export it.

**The test.** `tests/known_issues/test_snapshots_of_older_versions.py`, which is expected to fail.
