# What grew in a long run

Nothing leaked. Old steps stayed for as long as leaders kept changing, a returning lab made everyone hoard commits, and a
collapse made each step's record as heavy as its slice.

All figures are from a shared 32-core AMD EPYC virtual machine.

## The problem

A [soak](../../bench/records/earlier/fault-campaigns.md#the-soak) of 7d9492d took the largest server from 57 to 115 MB in 44,600 steps, in stairs,
and its store to 253 MB. An older and slower commit had levelled off at 74 MB.

malloc [never gives memory back](memory-and-priorities.md), so the resident size is a high-water mark, and cannot tell a
leak from a spike. We logged the bytes in use (`mallinfo2`) twice a second. They were level, at 15 to 20 MB, with spikes to
31 MB. The two causes below explain the shapes of the curves. The one stair of 31 MB in the first soak did not come again
while we watched, so that it was such a spike is an inference.

## Every new leader began the 45 seconds afresh

Only the leader noted when each step was shown. So while leaders lasted less than 45 s, no step was ever deleted, and the
store, its index and the history of commits all grew without bound. The soak has a fault every 1,000 steps: once steps
were three times as fast, leaders changed often enough. Pins had the same flaw, with terms of up to a day.

| Option | |
|---|---|
| Add up the commits' intervals | They time the storing of a step, which may be shown much later. The simulator had [already caught](simulator.md) a step that went early like that |
| Put times in the commits | It needs clocks that agree |
| **Every server notes when it showed each step** (`sunset.h`) | No message changes. A server hears of a step after the leader, so it can only err on the safe side |

A pin can be renewed with no change that others see, so there the leader counts the term down in the charter. The referee
now checks that old steps go. With the old rule put back, 18 of 200 seeds fail.

## A returning lab was sent the same commits again and again

The spikes came when a lab's cut healed, and lasted 5.4 s, which is how long a server keeps its answer to a poll. The lab's
servers were still sounding the pool. Every answer held all the commits that they had missed, and they threw those away,
as the answer also named a leader. At full size that could be a megabyte from each of 600 servers, for each sounding. Now a
server that turns a sounding away sends no commits, and those spikes are gone.

## Logs in a collapse

A change holds a kick of 6 bytes for each particle, and each arrival whole. When all particles move, it is larger than a
base, and about 40 of them filled a disk of 8 GiB at 2M particles a server.

| Option | |
|---|---|
| Holders fold heavy logs | Each replays the log, at the lowest priority, just when the pool is busiest |
| The owner counts the bytes since the last base | The count is lost when the slice changes hands |
| **The owner halves the period until the arrivals in a log are at most four slices** | It needs no memory, and a base in place of a heavy change costs few more bytes |

Only the last was built. Nothing changes until a twelfth of a slice is new in each step.

We ran 150 steps of `collapse:n=6e5` with `--dt 0.07 --softening 20` on six servers, so that 81% of the particles changed
slice in each step. The retention was cut to 2 s, to span about as many steps as 45 s did at full size. All the stores
together peaked at **1,847 MB before and 623 MB after**, with the same digests. Up to 400 MB of each is the part of a log
file that waits for the rest to expire. It has not been run again at full size.

The retained steps themselves still take their full weight. Where steps are quick, 45 s are more than 48 of them, and this
saves little: 2,107 MB against 2,265 MB after 110 such steps, none of which had expired.

## The result

Three soaks of 100,000 steps ended with the largest server at 67, 79 and 79 MB, and no store ever passed 154 MB, with 20
or more changes of leader in the two runs where we counted them.

## Wrong guesses

- We suspected the query caches, the links' buffers and the copies of `PoolView`. The bytes in use show no growth in any of
  them. The history of commits is thinned, but only as far as old steps go.
- Seed 4219 then lost a step early, and we blamed the new rule. It was an old bug: if the run was replaced during a roll
  call, the old run's oldest retained step was taken for the new one's. The new run then kept no earlier steps for
  queries until it had passed that number.
