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
If it needs four steps' time for its work, the pool would lose six, and a new epoch loses little more than one. A server that keeps over a third of a core, or can still do its work in two usual steps, is relieved by loans alone.

**We did not excuse every server that lacks a whole core.** Half of the day's pool would then never be blamed for a lossy link.

## Measurements

`driftwell_day` had no such epochs even before these changes: none of 9 in three days of 200 s on 80 servers. So it cannot judge them, and unit tests show each rule instead.

Then eb82e7a and 6f0f7aca each played the day of seed 9511 on 80 machines, once. The later program has other changes too, such as hot slices and hedged walks.

| | eb82e7a | 6f0f7aca |
|---|---|---|
| Epochs in the day, and those that no fault explains by its time | 22, 6 | 13, 0 |
| Epochs in the run's first half minute, without any fault | 2 | 3 |
| Times that a server with a slow disk gave up its work | 4 | 0 |
| Times that a server was left out for its links or for repeated silence | 3 | 0, but a slowed leader blamed its own lab |

That day's logs also correct our guess about the clusters of epochs. Only one of eb82e7a's epochs ended for stalling links. Four ended for one slow disk, and two because a server at a tenth of a core stood still for about a second.

Large moves of the cuts cost 6f0f7aca 0.10 ideal steps, an epoch's first steps 0.50, and the time between epochs 0.80. A fault's gap was 5 to 14 s, with steps of about 4 s. Three things followed from that day.

- **Three epochs for stragglers were not worth it.** One server had slowed to 0.38, one had been slow for a step already, and one had no fault at all. Their gaps were 13 to 21 s. We had reckoned as if a server were busy for the whole step, but the mean one is for under half of it. So a straggler must now be unable to do its work in two usual steps.
- **Throttled backups were the slowest in first steps.** They own a million particles, and took over slices of half a million from the fastest servers. 91cef76b gave those up to 16 slices in place of larger ones.
  We took it back, since a pool that had grown from 2 to 32 servers then no longer had its labs together after 46 steps. We did not find out why, nor time it.
- **Both days [stood still for over a minute](../bugs/closed/commands-keep-the-run-waiting.md).**

The rule for stragglers has not been timed on real machines. The false epochs at a run's start remain: no step has been timed by then, so the timeout is at its shortest while servers fill new memory.
