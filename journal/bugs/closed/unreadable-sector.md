# A copy with an unreadable sector counted as sound

**Found by.** An independent review of 951aeee.

**How it showed.** In an independent review, one block of a kept step gave EIO, and the disk with the other copy was replaced. The step was never recomputed, and
the server gave up its work again and again. If the block held the head of a frame, the server could not start at all.

**The cause.** The store took a failed read for a failure of the whole disk, and so never unlisted the record. The disk's test only writes, so the server soon returned and listed the copy again.

**The fix.** Bytes that cannot be read twice, while other blocks of the disk can, have rotted (`read_unless_rotten`). The start, the scrub, loads and queries treat that like a wrong checksum.
If no other block can be read either, the disk fails as before and nothing is unlisted, so a loose cable costs no copy. Rot in the journal marks it as damaged, even in its last record.

**The tests.** `Store.AnUnreadableBlockIsDamageToItsOwnRecords` tries every block. There are also `Store.ADiskThatReadsNothingForAWhileLosesNothing` and
`Store.AnUnreadableBlockOfTheJournalIsNotTakenForATornAppend`.

**The cost.** A few more reads after one has failed.
