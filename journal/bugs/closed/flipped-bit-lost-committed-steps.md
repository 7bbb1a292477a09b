# One flipped bit in an owner's memory committed steps that no disk could rebuild

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** The lowest bit of one velocity flipped in its owner's memory. The next steps were committed, but a query for them got a 503, and in four of six runs the run failed for good. Where a new base came
in time, the run went on with wrong digests and no mark.

**Cause.** A commit's tally came from the owner's memory, but holders got only the change. Nothing checked that the particles to which the owner applied it were those of the step before.

**Fix.** `SliceStepper` sums whatever waits in memory, and compares when it uses it: the particles before each half of the drift, the last kicks against which a change is coded, and the places of the departed.
`LocalDomain` checks a slice that it has loaded or packed as a base. A mismatch ends the epoch, the server's log says why, and the slice is loaded anew. A check only at the start of a step would not do, since a slice waits
longest in the middle, for its forces. A flip that takes a particle off the grid counts as a flip, and does not fail the run.

**Test.** `tests/cluster/test_flipped_bits.py` flips a velocity, a position, a mass and an ID, and `Leapfrog.FinishesNoStepAfterABitHasFlipped` also flips a type, a last kick and a high bit. Both failed with the checks taken out.
The tester's script made 12 flips of velocities, of which 4 were noticed. The script cannot tell live arrays from freed ones. Every digest was right.

**Cost.** Three more tallies for each particle and leapfrog step. In two runs of `leapfrog_bench` on a busy machine, `depart` and `finish` together rose from 23.6 and 27.4 ns a particle to 29.2 and 30.9 ns. A base costs one more tally, 2.7 ns.

**What it does not cover,** by reading. [Migrants](flipped-bit-in-a-migrant.md) were covered later. A flip in a force or in the tree is stored as it was computed, so it spoils a step as a wrong force does. If it makes a force on another server infinite, the run
fails until it is resumed. No sum covers a record between its making and its writing, the black holes' paths, or the last kicks of a hot slice that is taken over with no change to apply.
