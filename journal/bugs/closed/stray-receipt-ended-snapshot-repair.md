# A receipt without its file ended the repair of a snapshot

**Found by.** An independent tester of storage (a model), and another who recorded what clients saw.

**How it showed.** A server was killed between writing a receipt and naming its file, or one copy of a file was deleted. No file of that step was ever copied again, and with one server away the snapshot was missing.

**The cause.** One receipt without its file marked the whole step as taken away by its owners.

**The fix.** A step counts as taken away only if none of its files is left, and only by the receipt of a file that was finished.

**The test.** `test_a_copy_that_could_not_serve_is_made_again` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** Whoever takes a snapshot away must move all copies at about the same time, as the guide says, or the pool copies them back.
