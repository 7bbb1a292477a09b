# The store's floor

## The problem

[Signatures](checking-the-configuration.md) protect runs and members, but the leader writes the holds and the commits by itself, at every step. A hostile leader could
keep the run and drop its holds. Every server would then delete every step, and a run from a file could never be computed again.

## What was chosen

| Option | Why not, or why |
|---|---|
| Refuse holds that do not follow from the signed run | Thinning depends on the room on all disks, which only the leader knows. A rule loose enough for every honest leader lets a hostile one thin to a single step. |
| The leader holds older checkpoints | They would take planned room, and a hostile leader would drop them like any hold. |
| **Each store has a floor, and a revocation restores the holds** | Chosen. A mistake in either keeps too much. A mistake in a refusal would stop an honest pool. |

A server has only some slices of a step, so all must keep the same steps. They give up kept steps in the leader's own order of thinning. They choose the first checkpoint of each
hour and day by the pool's clock, which all share. Our first plan used each server's own clock for that, and would have left no older checkpoint whole. The own clock only says when one may go,
so a leader that makes the pool's clock race pushes none out.

The floor lives in the room below 60% of a disk, where the leader starts to save space. The store subtracts the files that only the floor needs from what it reports, and compacts the held steps first.

## Cost

With 10 runs, working out the floor takes 0.002 ms at each commit. With 333 stored steps of 16 slices, half of them kept by the floor alone, the store's pass takes 0.26 ms on the background
queue. An honest pool stores up to six more checkpoints for each run, while it has the room.

## What is left

A revocation cannot tell who thinned the kept steps. In the simulator, a revocation after a spell of full disks held steps again that honest leaders had thinned out. They are then
recomputed, which costs time but loses nothing, so we left it. At first a revocation also asked for copies of the older checkpoints. The simulator then showed an alert and a
recomputation for one that was no longer whole, so they are now only held. A hostile leader that fills the disks makes the stores give up all but the first step and the newest checkpoint.
A floor that never yielded would let it stop the run for good instead.
