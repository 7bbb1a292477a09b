# A removal gave up second copies while only one machine was present

**Found by.** The simulator, in seed 51007 of ede7069.

**How it showed.** A partition left four of seven servers with the leader, all on one machine. The removal of one of the other three was confirmed, without `--force`, and a kept step was down to one copy.

**The cause.** An absent server is free to go when no promised step is short of copies. But repair asks for no more copies than there are machines present, so with one machine no step was ever short.

**The fix.** While the servers that stay and are present share one machine, and another machine of the pool is absent, `remove` refuses and says why. `--force` goes ahead with that warning.
If the pool has no other machine at all, nothing could be gained by waiting, and a dead server is removed as before.

**The test.** The simulator's `removal-with-one-machine-here`. Without the fix, each of its ten seeds fails. Seed 51007 passes with it.

**The cost.** Such a removal needs `--force`, or must be given again when a second machine is back.
