# On a disk with slow reads, old steps were never deleted

**Found by.** An independent review of 951aeee.

**How it showed.** With 10 ms for each read, three servers filled their disks with steps that nothing held, and a small run stood still for 45 s and more.

**The cause.** The scrub came before the collection of garbage, and its second of rest was counted from its start. Once a scrub took over a second, it was always due again.

**The fix.** Garbage gets at least every second turn, whatever else waits. The scrub works in pieces of 128 KiB, and rests for a second after each 4 MiB.

**The test.** `StoreWorkerTest.ASlowScrubDoesNotKeepOldStepsFromBeingDeleted`.

**What it cost.** A round of the scrub takes longer by the time of its reads.
