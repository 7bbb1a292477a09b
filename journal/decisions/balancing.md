# The balancer steers toward seats, and takes the cheapest way there

Free swaps deal with what is urgent, cuts deal with what lasts, and nothing moves for a difference that noise explains.

This is the first balancer, up to 582cd39, and the model and its figures are of that time. Its way of moving toward the
seats, a fraction at a step, failed in large pools and [was replaced](balancing-large-pools.md).

## The problem

The design study found like machines 1.6 times apart in speed, one in twelve wandering by 12% from step to step, and
cost a particle varying twofold between slices. Moving a particle by a cut costs more than a step of its gravity. And
the loads of one step can shape only the step after the next.

## The model

Plans were developed against `src/balance/model/pool_model.cpp`: buckets with counts and costs, two phases with a barrier
between, the same delay as the leader has, and on purpose other costs than the balancer assumes. **The figures in this
section and the next are from that model**, by `balance_model 64 21`: 64 servers with 2M particles each. Ideal is an
even pool with the same noise, scaled by work over speed.

| Case | Adaptive | Equal split |
|---|---|---|
| Speeds spread over 1.6, over ideal | 1.01, moving 0.004% of the particles a step | 1.36 |
| The same, each also wandering by 20% | 1.45, moving 0.22% | 1.70 |
| A quarter at half speed and a twentieth at a tenth | 1.01 | 8.67 |
| A moving region at 30 times the gravity | 1.02 | 10.08 |
| A fifth of the curve growing three times dearer, slowest step over the median | 1.43 | 1.91 |
| One drops to a tenth, the next steps over ideal | 9.06, 9.00, 1.14, 1.38, 1.17 | 10.3 from then on |
| One away for 15 steps in 60, steps lost, without the time to notice | 2.5% | 9.6% |

With 1,000 servers the first four rows are 1.01, 1.59, 1.06 and 1.16.

## Options

Each of these was switched off in turn, in a scratch build.

| Without | Result | So |
|---|---|---|
| A tolerance around each seat | An even pool is 1.8% faster, and an uneven one moves 0.086% a step. With 20% wander, 1.56% moved and 1.28% copied a step, for a step 2% slower | Kept, and scaled by each server's measured noise |
| Swaps with followers | After a drop to a tenth: 9.06, 9.00, 9.07, 6.24, 1.87, 1.56, 1.15. The slow server has to pack what it gives away | Kept |
| Keeping a seat for an absent server | 2.9% of steps lost for 2.5%, and 0.73% of the particles sent a step for 0.12% | Kept |
| Handing slices over through an extra follower | 2.2% lost for 2.5%, but a drop settles less smoothly (up to 1.59 for 1.38) | Kept, narrowly: the model has one core, and so no background |
| Benching very slow servers | 1.003 for 1.006 | Kept on judgement: the model leaves out that every round and near peer waits for a slow server's answers |

Diffusion, in which neighbours trade particles until they are level, was not built. With random speeds the cuts of 600
servers must shift by several whole domains, and diffusion would pass those particles through every server between.
Sending each one straight to its seat moves it once. Moving the same fraction of everything that is out of place makes
each load a blend of the old and the new, so the way there is never worse than the start. So we thought: it also
breaks domains into slivers.

## On real processes

`bench/balance.py`, with 8 servers of 1M particles pinned to cores of a shared 32-core AMD EPYC virtual machine. Other
work kept its load average at 50 to 90, and a core's speed changed by up to twofold within a run, so the ideal that is
measured at the start is only roughly right. Figures under 1 show how roughly. Digests were equal in all cases.

| Case, one run each, over ideal | Adaptive | Equal split |
|---|---|---|
| An even pool | 0.98 | 1.05 |
| Two servers at half speed and one at a tenth | 0.73 | 3.31 |
| A moving region at 30 times the force work | 0.81 | 2.11 |

Two earlier runs of the second case gave 1.22 and 0.98, and of the third 0.98 and 0.70. The cost of a 10 s pause a
minute was lost in the same drift: it came out as a gain of 9%. These runs show that the balancer works on real steps.
How close it comes to the ideal needs machines that run nothing else.

## Wrong guesses

- **Noise of a few per cent.** On the busy machine steps wandered by 20% or more, and the first plans chased it. A
  server's own noise takes dozens of steps to learn, so the pool's median error now serves until then.
- **That a steady error is noise.** A server that was persistently faster than its estimate counted as unsteady, and was
  given even less. Noise is now measured around the recent trend, and a trend speeds the estimate up.
- **That a lone odd step can be believed once a server has no work left to deny it.** A relieved server's last, nearly
  empty step made it look fast, and it was given work again. Only a slow one is believed now.
- **Sizing seats by present follower duties.** Every swap changed them, so a false alarm moved cuts. They are smoothed.
- **The work of a particle apart from its gravity** was first put at half of the gravity. Real steps showed a
  quarter, and servers with cheap particles had looked fast.

## Not solved

A step has a barrier between building the tree, which goes with particles, and the forces, which go with cost. One cut
cannot level both. Adding the barrier to the model made an even pool 5% slower. A slow leader gives its slices away, but
stays the root of the relay tree.
