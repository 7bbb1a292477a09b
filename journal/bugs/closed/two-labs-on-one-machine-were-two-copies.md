# Two labs on one machine counted as two copies of a snapshot

**Found by.** An independent tester of the catalogue of snapshots (a model).

**How it showed.** Two of five labs had their servers on one machine, and said so with `--machine`. Both copies of 8 of 20 files went there, and the status showed no shortage. That machine's disk took all four snapshots with it.

**The cause.** A copy's place was its lab, or its machine only if the pool had one lab.

**The fix.** A place has both names, and a file has its copies once they span two labs and two machines. The count, the repair and the departures share that rule.

**The cost.** None where labs have machines of their own.

**The test.** `TwoLabsOnOneMachineHaveOneCopy`, with `APoolOnOneMachineStillUsesTwoLabs` as its control.
