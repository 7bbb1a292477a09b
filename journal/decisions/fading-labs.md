# A lab that fades away

A cut that reaches the machines one by one cost up to five epochs. Now the lab is left out as a whole, in one.

## The problem

Among 600 virtual machines a partition takes up to half a minute to reach them all, and so does its end. For that long
ever more links between one lab and the rest are dead. Each epoch opened with those who had answered, and stalled on the
next dead link. We added this to [the drill](../../tests/sim/README.md#the-drill). All figures are its virtual time among 300
servers, in seconds beyond two steps, where the bound is 5.

| | Seeds | Beyond two steps | Over the bound | Epochs |
|---|---|---|---|---|
| Another lab fades, and servers are left out one by one | 5 | 2.3 to 4.7 | 0, and in a sixth not all came back | 2 to 3 |
| The same, and the lab is left out as a whole | 16 | 0.5 to 3.1, 7.0 and 13.8 | 2 | 1, once 2 |
| The leader's lab fades, with neither remedy | 3 | 7.9 to 17.4 | 3, and in two more not all came back | 3 to 5 |
| The same, and the leader names a successor | 16 | 1.7 to 9.9 | 6 | 1 to 2 |

So for another lab the gain is in epochs, and in servers that are not benched for links that were never their fault. The
worst gap is no better. That drill has 100 particles and little traffic. With 1,200, so that all exchange letters, four
seeds gave 3.5, 4.3, 5.5 and 9.9 s.

## What was built

- **The lab is left out** (`dark_labs.h`) once two of its machines have missed roll calls within 35 s, and the epoch ended
  with one of its links. Or once a third of it is missing. This never takes more than a fifth of the pool.
- **It returns** when all its servers are heard again, and then after a third of the time that they took to return. The
  other labs' machines may still be catching up. If some stay silent, the rest return after 35 s.
- **A leader that misses an eighth of the pool,** spread over most labs but none in its own, asks a voter elsewhere to
  call the roll. Merely resigning would not do: all who had just answered would wait three patiences for its plan.

Leaving a lab out at its first silence was weighed on paper only. Every hung server would then move a whole lab's slices.

## What went wrong

- A leader whose own lab was fading declared seven others dark, and went on with 151 of 300 servers. Hence the fifth.
- Servers that were left out kept sounding the pool. That kept their neighbours from greeting anyone, so the lab was never
  heard as a whole. A server now believes a sponsor that still follows the leader a patience later.
- A server that was cut off from all other labs kept its place in the tree by detours, while its complaints were lost.
  They now also go through others of its row.

## What remains

Nearly all of a gap is the time to notice. If no neighbour in the relay tree falls silent, a dead link is waited for three
patiences, or six if its ends are strangers. Detours begin much sooner, and the leader could count those by lab. But slow
servers cause detours too, and a false alarm would take a healthy lab out again and again, so we did not build it.
