# Damage to a snapshot of an older version went unnoticed

**Found by.** An independent review of the first fixes.

**How it showed.** A file that was written before [receipts had checksums](damaged-snapshot-served.md) was listed and served even if it had been cut or changed.

**The cause.** Nothing had recorded its bytes. A checksum that is taken now would vouch for any damage that it has already.

**The fix.** The server reads the particles of such a file, in a process of its own, and compares their tally with the receipt. The first version wrote no receipts. There the tallies of a step's files must add up to its digest,
and their headers must agree. A snapshot that fails is written again. Each header is also [compared with the run](old-header-with-no-witness.md).
A file that is shorter than its HDF5 superblock says is found without being read. Damage to attributes that Driftwell does not read is not noticed.

**The test.** `test_a_damaged_file_is_not_served_and_is_written_again`, with each kind of receipt.

**The cost.** Such a file is decoded once a day and for each download. One without a receipt gets a 503 while any file of its step cannot be reached.
