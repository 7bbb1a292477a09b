# What faults cost on a real day

## The problem

On [a day on 80 machines](days-on-80-machines.md), the first steps of epochs, the time between them and large moves took 2.3 of 7.25 ideal steps. We followed the critical path of each step through the servers' logs.

| What happened | What the pool waited for | The cost |
|---|---|---|
| A server was killed | The lost part of a step, 0.2 to 0.8 s for the prepare round, and a first step a quarter longer | 2.4 to 4 s, or about one step |
| A server without slices stood still | Nothing. It was [a false alarm](../decisions/false-alarms.md#two-kinds-that-remained) | Two steps or more |
| A server [ran out of memory](../decisions/one-memory-account.md) | Its silence, twice | Part of the gaps of 24 and 29 s |
| A server paused for 4 s | The leader stepped down, since one probe nine seconds before had shown 51% of a core. Its successor lent nothing for four steps, and then moved nearly every particle | About 30 s |
| A server turned very slow | The opening's probes were far too low on about five sound servers, so 14 million particles changed owner, and the takers were late | About 10 s |
| A server returned | It had to own a slice in the step after the copy, but a step's records leave only during the next | 1.3 s, and then two slow steps |
| The resting servers were tried | One with a tenth of a core, whose probe had shown just that | A long step, and a false alarm |
| The cuts moved in steps 86 to 94 | 200 million migrations. The steps were no shorter afterwards | About 20 s |

So a plain crash is already cheap, and taking over within the step could save only about 2 s of each, or 3% of the day. We did not build that. The rest came from believing single measurements, and from the balancer's own changes.

## What we changed

The balancer's model showed no large moves until we gave its servers the real disks of 8 GiB. Their limit on held particles left the fast servers no room for backups, so only slow ones could take loans.
These figures are from the model's `noisy-day` on 80 servers, with eight seeds and 16 pieces a slice. Seeds differ by about 0.02, so differences of under 0.01 mean little.

| | The step over the ideal one | Particles moved in a step |
|---|---|---|
| Before | 1.127 | 0.14% |
| With all four changes | 1.095 | 0.02% |
| Without 1,100 bytes of disk for a held particle, in place of 1,400 | 1.108 | 0.03% |
| Without ceasing to count on ended loans staying ended, where speeds wander | 1.099 | 0.05% |
| Without doubting stated speeds in a noisy pool | 1.095 | 0.01% |
| Without a step between a copy and the change of owner | 1.089 | 0.02% |

The model charges nothing for waiting for a copy, and little for a wrong loan, so the last two changes rest on the logs alone. There, waits for slices that changed hands took 4% of a calm step, and over half of that came in five waits of about a second.

Two more changes are not in that table.

- **A server's load includes its waits for cells.** The same three servers, which we take to lie in the galaxies' cores, ended last in two steps of five. They waited 0.2 s for cells in every step.
  We rescaled the recorded times of two days by each server's recent load. Steps were 2 to 6% shorter if that included the waits than if it did not.
- **A large pool tries a server whose probe is still under a quarter of a core only in every eighth trial.** Such a server now probes while it rests.

## What gained nothing

In the model, each of these changed the step by under 1%, or made it longer: free loans in an epoch's first steps, lower prices for loans, more eager changes of backups, a higher price for moved particles, and no growth for a server that has slices on loan.
A ceiling of 2.1 times the mean count cost 0.5%, and one of 1.9 cost 2.6%, where the disks allow 2.3. The model has free bytes, so a lower ceiling may yet win on real links.
Throttled servers were busy for a tenth less than the others, but evening that out gained nothing in the rescaled times.
A new leader that trusts a rougher balance gained 0.7% on days with several new leaders, but was slow to make a run's first move, so we left it out.
It now trusts a plan that has many loans instead. That gained as much, and cut the moved particles from 0.17 to 0.05% a step.

## The next day

A day of 871c7251 on 80 machines had all of the above but the new limit on disks and the new leader's trust. It had no epoch without a fault at its start, and the largest server peaked at 3.2 GB, against 3.7.
Hops fell from 0.73 to 0.10 ideal steps, together with a tree that is begun earlier. But its second half had gaps of 32, 22, 18 and 16 s.

| What we found | What we changed |
|---|---|
| One server sent a record of 105 MB at every opening. Matter had flowed into one slice, apparently, until it had three million particles. Slices were split only every 48 steps, and never while lent | A slice of over three times the mean size sheds a piece in every step, and the pieces of a loan stay lent |
| Three moves of 90 to 170 million migrations cost about 90 s. One took a single step of 22 s, since one very late server raises everyone's budget | A pool of 32 or more whose noise is over 0.12 is *turbulent*. There a large move must be the best choice in eight plans in a row, its budget is fixed, and each new epoch shortens the time in which it must pay |
| Leading took a third of a core late in the day. Three leaders stepped down for being slow, and two of their successors made those moves | A working leader steps down only with under a third of a core, or after eight low probes in a row |
| Twice, a fault in another lab had the busy leader's own lab left out. Once, a power loss took the server's lab with it | A silence elsewhere is never the occasion to blame the leader's lab. One server's silence is held against its lab only while others there stall too |

All but the third have unit tests. None has been timed by itself. We first suspected the repair copies and cold loads, but the longest load of those openings took 2 s.

## What is left

A third day had these changes and many others, with another seed and milder faults. It took 4.08 ideal steps, with no large move, no change of leader, and no epoch without a fault.
Epochs and their first steps still cost 13% of it, and the slowest server of a calm step 38%. The longest gaps were 12.8 s, after a power loss whose first step kept one server busy for 6.7 s,
and 10.6 s, in which a server with a seventh of a core computed for 10 s without ending the epoch. We have not found out why it did not.

## On 600 machines

There the time between epochs and their first steps took 17% of the day. One epoch had no fault, and the report's two others came with late faults. We followed 20 openings through all the servers' logs.

| Part of a fault's cost, where a step takes 3.2 s | Seconds |
|---|---|
| The lost work. It can be over a step, since a step's records leave during the next | 1.5 to 5 |
| Noticing a hang or a power loss. A crash is noticed at once | 1.65 |
| The prepare round | 0.4 to 1.0 |
| Making the first plan and passing it on | 0.25 to 0.6 |
| The slowest opening, which is nearly always from memory | 0.5 to 1.0 |
| The first step's excess. Its last server has often taken over a slice, and sends 20 to 35 MB of copies | About 1 |

No part is large but the first, and only taking over within the step would save that. We made three small changes instead.

- Every opening [verified all tokens again](../bugs/closed/append-brought-no-tokens.md), which stopped the slowest servers for up to 2 s.
- The false epoch came when the first queries left the leader a third of its core for one probe. One probe must now show under a fifth.
- Bases that arrived while a server still generated its particles found no room in memory. They now do.

A day on 80 machines with only the first of these had no false epoch, and no sound server stood still for over 0.6 s. Its faults cost 10%, and its longest gap was 9.1 s. It had another seed and many other changes, so we cannot tell what each gained.

**A slow disk still delays a recovery a little.** The prepare round waits for its promise, for 1.25 timeouts at most. Three rounds beside a slow disk took 0.8 to 0.9 s, where 0.2 to 0.7 s is usual. We saw no commit that it held up.
