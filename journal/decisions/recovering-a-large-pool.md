# Recovering a large pool

A fault among 600 simulated servers cost two steps and up to 13 s, with a storm of calls; now it is 4.3 s, with none.

## How we knew

On 15 real machines four gaps had passed the bound of two steps and 5 s, and nothing had timed a fault in a large pool.
So the simulator got a [drill](../../tests/sim/README.md#the-drill): one fault after another, on a network where first
contact takes up to 2 s. All figures are its virtual time, in seconds beyond two steps, and the worst of the seeds.

| Fault | 600 servers before (621f2c4) | 600 after (f222346) | 1,000 after |
|---|---|---|---|
| A worker hangs | 6.7 | 2.3 | 2.0 |
| A relay loses power | 5.4 | 1.2 | 1.2 |
| The leader loses power | 6.6 | 3.3 | 2.9 |
| A relay's lab is cut off | 12.0 | 2.1 | 3.0 |
| The leader's lab is cut off | 8.6, and once not all came back | 4.3 | 3.4 |
| A server hangs as an epoch opens | 12.6 | 2.6 | 2.2 |
| Most peers of one server, from the fourth fault on | 599 | 89 | 94 |
| Seeds | 2 | 4 | 2 |

The earlier drill had 600 particles and not 100, and every absence in it was 12 s long, so the columns differ in more
than the code. Among 15 servers, the hang as an epoch opens passed the bound in 35 of 40 seeds, and now in none of 100.

## What was wrong

| Cause | Remedy |
|---|---|
| A roll call followed the relay tree. Each silent level cost two thirds of the patience, and going around it meant first contacts. A candidate that was cut off called everyone | It goes to the candidate's row, and from there to the doors. Those links are always warm, so 0.6 s is enough to wait. Nobody goes around a silent relay: the candidate asks again |
| Whoever wanted to join or complain called the leader | Hellos go through a sponsor, and complaints through a door |
| Every peer was a stranger in each new epoch, and got six times the patience. It was then benched for broken links | One that was heard in the last 10 s is no stranger, and one that stayed away is not blamed for its links |
| A peer that became a neighbour in the tree was suspected at once if it owed an old acknowledgement. This ended epochs in healthy pools | Its silence counts from the change |
| The first server of a lab to return became everyone's door | A row gets stand-in doors only while three quarters of it are there |
| Detours that were tried in vain during a fault stayed in use, over cold links | A large pool forgets them with each epoch |
| A returning voter learnt the new charter from its own sounding, and could then join only by a new epoch | A sounding that finds a leader learns nothing |
| The patience was 2.7 s at 600 servers, and 3.9 s at 1,000 | It stops at 2.25 s. On real machines, servers at a tenth of their speed stood still for up to 2.3 s, so less would not do |

## What was not built

Both of these were weighed on paper only. A parent could start calling its grandchildren when a child is a third of
the patience late, and the relay tree could be kept unchanged through a recovery. Rows made both needless, as a new
tree's messages go over warm links too.

A poll could go to the doors first and along their rows second. But then a lab's cut takes a relay with it, and costs
two waits. The candidate's own lab is the only one that is sure to be there.

## What failed on the way

- At first a server greeted only its doors. Two simulator seeds of 2,000 hung, as two servers without a leader were each
  other's only doors. A lost sounding now names a sponsor.
- The leader's lab missed the bound twice with nearly all of this in place, at 5.1 and 5.9 s. The first had a sounding
  that came a moment too early, and the second stale detours. Each fix changed the seed's history, so neither miss could
  be replayed. This fault has the least room to spare.

## Later mends

An independent review's faults on real processes found more. "Here" is a shared 32-core AMD EPYC virtual machine.

| Miss | Remedy | Since |
|---|---|---|
| A lab's cut cost 22.5 s, as one lab had both copies of some slices | Such a slice gets a copy elsewhere in the same plan. Only scrambled plans had done this, in a model pool with slow, leaving and absent servers | 2.6 s here, on 72 servers |
| A majority waited 20 s for slices that it could recompute in one | It waits as long as all but one of those steps took, and at most 20 s | |
| A dead link to etcd's own leader stopped commits for 16.8 s | A council that fails is replaced by other voters. One gets three patiences to form, and three more after each failure | Two steps and at most 3.7 s, in two drills of 600 |
| A leader that turned very slow stayed the leader | It steps down, if the balancer and its own share of a core agree. By the balancer's word alone, a leader's duties could pass for slowness | |
| With the links inside a lab dead, every step took several seconds | A server reports those of its row that answer no hail, and they are left out | Here the harness's steps took 20 s in all, and 65 s before. But the longest gap grew from 6.7 s to 9.4 s |
| A server that hung before its first contact with a new neighbour got six patiences | It is no stranger if the route to it is warm | |

The slow leader at first judged itself by its force work alone. Once it was benched it had none, and never stepped down.

A three-way split cost the drill at most two steps and 1 s after it healed, so the 5.2 s of real machines is not explained.

## On 600 real machines

At 9dc8de1, 600 one-core virtual machines ran 1.2 billion particles, a quarter of them at half speed and a twentieth at a
tenth, under queries. A step took about 1.5 s, so the bound was 8 s. A client saw these gaps, each once, in seconds:

| Fault | Gap | From the last commit to the epoch's end | Roll call | From the opening to the next commit |
|---|---|---|---|---|
| A server hangs | 4.9 | 3.7 | 0.2 | 1.0, for a step that the old epoch had committed. The next took 2.1 more |
| A server crashes | 4.3 | 0.8 | 0.2 | 3.2 |
| A machine is destroyed | 6.5 | 2.6 | 0.3 | 3.6 |
| The leader falls silent | 7.4 | 4.2, with the election | | 3.2 |
| A lab is cut off, within some 6 s | 7.8 | 3.6 | 0.7 | 3.5 |

Each cost one epoch, and the whole lab was left out at once. Roll calls are cheap. A gap is the patience of 2.25 s, what was
done of the step that is lost, and a little over two steps for the first commit, which must load slices and copy them.

**The leader was replaced a third of a second before it was killed.** Three seconds earlier the test's script had asked
all 600 servers for the status, and each of them asked the leader over a new link. Its log shows nothing, so that cause is
inferred from the timing. Such requests now go through the doors, and the leader answers 128 a second at most. That has
not been tried at this size. A killed leader refuses connections, so it should cost less than this row.

The new leader's third step took 5.0 s, and the next 3.8 s. It had begun to move particles, 131 million against the usual 41,
and some server was busy for 4.0 s. The logs do not say which, nor whether it was one of the slow.

## What remains

- **Starting up passes 128 peers.** When 560 servers enrol within 18 s, the rows keep changing, and some server has 157
  to 171 peers for about a minute. If they were enrolled before, it is up to 108 among 600, and 129 among 1,000. A seed
  meets everyone who asks it, so the drill gives each lab a seed of its own. Sending roll calls down the relay tree while
  the rows change did not help: three seeds went from 131, 171 and 157 peers to 143, 171 and 176.
- A hung worker costs more than the 2 s that a small pool keeps to, as the patience alone is longer.
- If the leader dies between its roll call and its first plan, the others wait three times the patience.
- The drill has no cost for bytes or for loading 2M particles, and only some of its servers own particles.
