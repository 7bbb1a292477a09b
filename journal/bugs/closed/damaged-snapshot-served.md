# A damaged file of a snapshot was listed as whole, and served

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review flipped a bit in one file and cut another in half. Both stayed under `files`, and both downloads gave 200.

**The cause.** The receipt said which particles had been written, but nothing about the file's bytes.

**The fix.** The receipt has the file's size and checksum. A download reads the whole file first, and gives a 503 if it differs. A listing compares every size, and spends up to half a second on reading
files that have changed or were not read for a day. A snapshot with a damaged file is [written again](snapshots-lost-with-a-server.md). Files of older versions have no checksum, and are [checked by their particles](old-snapshots-are-taken-on-trust.md).

**The test.** `test_a_damaged_file_is_not_served_and_is_written_again`.

**The cost.** Each file is read once after it is written, once a day, and twice for a download. Receipts have two new fields.
