# No sum covered a record between its making and its writing

**Found by.** A model, by reading [the earlier fix of flipped bits](flipped-bit-lost-committed-steps.md).

**How it would show.** All copies of a step are made from one record in its owner's memory, and each store took its checksum only as it wrote. So a bit that flipped while the record waited was in every copy, and the step was committed although no disk could rebuild it.
With substeps a change waits for the whole step. Likewise, a backup that took a slice over from memory did not check its last kicks, and would have coded the next change against false ones.

**The fix.** A change or a base is summed as soon as it is made, and what it was made from is then checked again. That sum, joined with one of the record's description, goes with the record as its *seal*. Each holder checks it before it writes, and stores it as the record's checksum.
A mismatch ends the epoch before the step is committed, and the step is computed again. A hot slice keeps a sum of its last kicks.

**What it does not cover.** A bit that flips in a kick between its use and its sum, or in the bytes that the coder has just written, spoils the record before it is sealed. Only replaying each change before its commit would find that, and the scrub does it later. The black holes' paths have no sum before they enter a change.

**The cost.** Each change and its kicks are summed once more by their owner, each base too, and each record has 9 more bytes on the wire. A holder still sums a record once.
The sum takes 0.07 to 0.09 ns of CPU time a byte, for 20 kB to 20 MB. At about 12 bytes, that adds about 1 ns for each particle and step, and 3 ns for a base. No whole step was timed.

**The tests.** `StoreTest.ARecordThatHasChangedSinceItWasSealedIsNotWritten` and `HotSlicesTest.LastKicksThatHaveChangedInMemoryAreNotTakenOver`. Every test of the step runner requires each record to be sealed. No test flips a bit of a record in a real server.
