# Two slow readers shut everyone out of bulk work

**Found by.** An independent review of 951aeee.

**How it showed.** Two tokens each read two downloads slowly. Others got a 429 for rotation curves, potentials and large cutouts, and the operator's `export` never ended.

**The cause.** A download or a large cutout kept one of the server's four places for bulk work while its client read.

**The fix.** A place is held only while the server works. What an answer keeps while it is read is counted apart, as a *transfer*: a token may have three,
and a server has room for at least eight. Signed requests need no such room, and have their own places for bulk work.

**The test.** `test_downloads_that_nobody_reads_keep_no_other_work_out`.

**The cost.** A download's first scan brings 131,000 particles and no longer a million, so that a transfer's memory is bounded. That adds up to seven round trips.
