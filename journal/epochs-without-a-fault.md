# Epochs without a fault

**The problem.** On 80 machines, eb82e7a's working day had 21 gaps with a new epoch, at 11 s each. The day's mix of faults calls for about ten.
We have that day's commits, but not its logs. So each cause below is an inference from the costs of the steps and from the code.

| What the commits show | The likely cause | What changed |
|---|---|---|
| A server at a quarter of its speed was the slowest in three steps of 10 to 16 s, through two epochs. Then a tenth of all particles moved | A new leader made no loans until it had measured three steps | It relieves a server that lacks CPU time in its first plan |
| After a pause of 1 s, 30% of all particles moved in the epoch's first step, which took 12.7 s | A large move went on during the opening. A new leader also shifted every domain in between, to put a single server back beside its lab | An opening moves no cuts. Domains change places only if over a quarter are astray |
| That pause ended an epoch at all | The timeout was 1.14 s, and a recovery cost far more | The timeout is at least a usual step, up to 1.5 s |
| Epochs came in clusters, as at steps 89, 90 and 93, or 114, 117 and 118 | Any late step counted against whichever link was slow at the time. But steps are late after every recovery, when whole slices are on their way to throttled backups | Only time that neither computing nor a recovery explains counts |
| After half the pool slowed down, throttled servers were busy for 4 s in step after step | The balancer waited for two slow steps, and every new leader began again | One step or one probe is enough, if CPU time has fallen as much as speed |

Reading the code found four more ways to lose an epoch, which are mended too.

- A relief was due after 1.5 timeouts of delay, as "what a recovery costs". With steps of 3 s it costs three times that.
- The harmless delays of a throttled server outweighed the evidence against its hung lab-mate, so the lab was blamed. A few such delays also made a leader hand over whenever an epoch ended.
- A slow write of a background job counted as a blocked disk, if the steps happened to be late.
- A server at 0.4 of a core gets about a third on those machines, which was the mark of a straggler. It must now also have lost half of its usual share.

## What we did not do

**A straggler still costs an epoch.** When it is noticed, the next step is planned already, and the others may have begun it. So loans would help only from the step after that.
At a quarter of its speed the pool would lose six steps' time, and a new epoch loses little more than one. A server that keeps over a third of a core is relieved by loans alone.

**We did not excuse every server that lacks a whole core.** Half of the day's pool would then never be blamed for a lossy link.

## Measurements

`driftwell_day` had no such epochs even before these changes: none of 9 in three days of 200 s on 80 servers. So it cannot judge them, and unit tests show each rule instead.
