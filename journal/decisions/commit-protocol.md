# One recovery path, and a plan that is not stored

Every failure is met by a roll call and a new epoch, and slices are trusted only because their digests add up.

## The problem

The starting design kept the plan (cuts, owners, followers, relays) in etcd beside the commit record, and had a path for
each kind of failure: a follower takes over, a relay is routed around, a new leader reads the plan. Going through the
faults that we must survive showed that the plan can lie. A holder may have come back with an old disk, lost a file, or
been halfway through a move. Each path would need to ask the disks anyway.

## Options

These were weighed on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| The plan and each slice's digest in every commit | A commit names its data exactly | 4,800 slices at about 80 B is 400 kB a step through etcd and to every journal |
| The plan in etcd when it changes, and a takeover without asking anyone | Saves one round at a failure | The balancer changes it at most steps. A second path is still needed when the plan is wrong, and being rare it would be the one with the bugs |
| No stored plan: ask who holds what, and check the sums | One path for a dead worker, a dead leader, a damaged file and a resume | One more trip through the tree at each failure, about 2 kB a server |

## What follows from the choice

- A slice is any set of particles. Step 0 needs no sorting, so a file is loaded by dealing it out in chunks, and an
  export from stopped folders needs no plan.
- Commits need no ordering by leader. Two commits of one step are equal, so the longer history wins.
- Lost work is bounded by the four steps that may run ahead, and owners undo those in memory, since the leapfrog is
  reversible.
- All moves are migration, or a whole slice sent in place of a change. There is no "learner" state to fail in.

## What we got wrong

The first quorum rule doubted old disks' commits but believed their membership. An independent review pointed out that
a founder restored to the day when it was the only member is a majority by itself. Each server now notes the edition of
its last membership beside its credentials.
