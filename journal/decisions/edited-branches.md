# Edited branches

**No release has this feature.** Its code is in commit 1309a45c. [The next commit](features-left-out-of-0-9.md) took it out.

`submit --branch --add --remove` has each holder edit its own slices, and the pool takes the result for an upload. Massless tracers do change the bits of the other particles.

## The problem

To add 3,000 tracers to a run, a dynamicist had to download every particle, upload them all again and retype the physics. That cannot work with a billion particles.

## Options

Only the last was built. The others lost on reading the code.

| Option | Against |
|---|---|
| Put the added particles in the run's settings | Every server keeps those in memory, and a submitter's order has 16 kB |
| Upload them, and let the leader's repair orders merge them, as it copies a plain branch | Nobody knows the first digest before the removal is done, so the submission could not be signed with it. The protocol's layer cannot see the queries' selections. A failure would come minutes after `submit` had ended |
| **The command asks the holders to edit their slices, and then submits their tally** | The command must reach two holders of each slice, and wait for repair if one is down |

A branch on another grid was already an upload with a parent and a `parent_tally`. So no message between servers changed, and the check for repeated IDs, the three copies, the limits of submitters and the parent's deletion all apply as they were.
The pool needed one new rule: a lost first step must not be recomputed from the parent. It tells an edit from a change of the grid by the tally's `identity`, which is why an added ID may not be one that is removed.

With 4 million particles on three local servers, on a shared and very busy machine:

| | Time | The command's CPU time |
|---|---|---|
| Add 3,000 and remove a tenth, until there are three copies | 8.4 and 6.2 s | 0.35 and 0.32 s |
| A branch that passes through the command, with `--new-grid` | 14.1 s | 6.4 s |

It has not been timed on real machines.

## What the first version got wrong

- It confirmed the branch with the two copies that the parent's step had. But a plain branch can be made again, and an edited one cannot, so `submit` now waits for the third.
- A series of tracks across an edit put one particle's later rows under another's earlier ones. Groups are numbered by rank, so they could change in the same way. Every series now lies on one side of an edit.
- A `sample` took other particles after an edit, because its salt was the tally's `identity`. An edit now keeps its parent's salt, unless it removes a sample: every smaller sample would then be empty.
- A file with a Hubble parameter and no stated units was taken to be in the run's units, and not in units of 1/h.

## Tracers change the other particles

The aim was that massless particles change no bit of the others, and it is missed. The tree's buckets and leaves go by the count of all particles, so tracers change which approximations are made.
This is the distance between each host particle and itself in the other run, in `examples/lmc.toml` with 60,000 particles:

| The difference between the runs | Median after 0.5 Gyr | Median after 1.5 Gyr | 99th percentile then |
|---|---|---|---|
| 2,000 tracers are added | 1.1 pc | 37 pc | 8.2 kpc |
| `--accuracy` is 0.00099 in place of 0.001 | 0.7 pc | 35 pc | 8.4 kpc |

So tracers do what any other choice within the force error does. The galaxies' centres moved by 0.3 and 0.06 kpc. The second change turned the stream's pole by 0.2 degrees, where the LMC turns it by 7.2.

Two designs would keep the bits, and neither was built or timed:

- A second pass with a tree of the host alone. It repeats the sorting, the tree and the exchange of cells in every step, with their memory. Forecasts, summaries, audits and outside walks would all need a twin.
- A tree without the tracers, which walk it from outside. The pass would have to serve targets that are in no bucket, also on a server that has nothing else.

Both need a mark in the physics, since stored runs with massless particles must keep their bits. For orbits that leave a run untouched, a series of expansions gives an evolving potential.
