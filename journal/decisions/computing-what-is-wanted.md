# Computing what is wanted

## The problem

Every run had three or more holds in one list, on its first, recent and kept steps. A dozen files edited them, and the whole list went to every server whenever the recent steps moved on.
So 3,000 finished runs put 6,000 to 9,000 entries into nearly every commit. Thinning left holds that overlapped, and a hostile leader could write any of them, so a revocation had to guess which were sensible.

## The design

`wanted` (`catalog/wanted.h`) computes those holds from the run's signed settings and one small record, `pb::Slots`. The record has only what the leader has decided: the oldest recent step, whether there is room to give notice, and how far the kept steps are thinned.
A finished run that was never thinned needs no record, and is not reviewed. Leases and holds on single steps stay in the list, since they are facts that nothing else records.

Thinning is a number of halvings for each stretch of steps. It can only take steps from the signed schedule, and undoing it is a minimum of two such lists.

An older pool is converted when its journal is read. The conversion guesses the halvings and then checks that they give the same steps. If they do not, as for the single steps that release 0.1 listed, the old ranges stand in for the schedule.
A test of 1,000 random old lists compares the wanted steps before and after. It found that a deleted parent would have claimed all of its steps as recent, which no other test had noticed.
The old and the new rule never ran side by side in the simulator. Its referees, which check the promises and the disks, judged the new one alone.
The model of a day's visits printed the same figures under both, in all of its seven cases.

**One reader was missed.** The list kept its name, so the compiler did not show every loop over it. The check of a leaving server went on looking there for the recent steps, and let a server go that still held some.
Five hundred ordinary seeds passed, and the staged removals of the full test run caught it. Renaming the list would have shown it at once.

## What lost

| Design | Why not |
|---|---|
| Keep the list, and have the leader regenerate it | The list would still go to every server, and could still be forged |
| One threshold of thinning for a whole run | A new `--keep-every` would be thinned from its first step |
| Treat every promise as only owed, and give no notice | It would delete the most code, but a step that a server has promised could go at once, and come back only by a replay. That is the known issue of late steps, on every disk |
| Merge the owed steps into the leases | Each entry stands for an answer that was given, so it must be stored somewhere. Only its list would change |

These were judged by reasoning, and not built.

## What it did not gain

**It added 300 lines to `src/cluster`.** We had expected it to save a few. The new function and the conversion of old pools take more than the simpler thinning and restoration gave back.
A revocation must still undo forged halvings and listed holds, so `hold_restoration` stays, though shorter. `disk_planner` stays too. It has no forecast left, and is the measured limit that full and slow disks need.
