# Slow links

## The problem

In a fault test, one of seven servers shared 10 Mbit/s between all its links. Every step then took about 0.6 s instead of 0.045 s, for as long as the link was slow,
and [lost steps were not restored in time](restoring-lost-steps.md#three-kinds-of-work). The pool never relieved that server, for two reasons.
A peer was reported only after it had kept another waiting for 0.3 s, and this link's queue held about 0.2 s. And a report counted only while steps were late,
but after ten slow steps the slow step was the usual one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Report shorter waits for acknowledgements | Acknowledgements are lazy, so the sender cannot see a short delay without many more pings |
| Ask the kernel how long each TCP connection was busy | That would ignore slow CPUs, but the simulator could not test it |
| Compare the steps with earlier ones | It misses a link that was slow from the start, and a replay has no earlier steps |
| End the epoch and leave the server out, as for a link that stalls | Repair and replays would not see the copies that only it has. A slow leader would have to be replaced, and a false alarm would stop every server |
| **The receiver measures the delay, the leader compares links, and the next plan gives the party no slices** | Chosen. It needs no further packets and no new epoch. It uses the existing code for blame, the table of who may work, and the balancer's way of draining a server |

[The protocol guide](../docs/protocol.md#who-may-work) has the rule.

## Real processes

`tests/faults/slow_links.py`, seven servers on one machine, one run. The pool made 20.4 steps a second while healthy.

| Slowed to 10 Mbit/s | Until the status showed it without slices | Steps a second after that |
|---|---|---|
| A worker | 7 s, 11 steps | 17.8 |
| The leader, which went on leading | 4 s, 7 steps | 21.2 |

## A lab's uplink, simulated

`driftwell_day --servers 40 --healthy 15 --slow-uplinks 300 --slowdown 0 --day 0`, seed 1, which has three labs. A healthy step takes 0.65 s.

| Slow uplinks | Step while the lab has slices | Steps in 300 s | What happened |
|---|---|---|---|
| One lab of 14 servers, 100 Mbit/s | 8.5 s | 204 | Six slow steps. The third step after them took 1.4 s. The lab was tried again once |
| The same, 400 Mbit/s | 2.2 s | 276 | Six slow steps. The third step after them took 1.2 s. The lab was tried again twice |
| All three labs, 100 Mbit/s | | 33 | No finding, and no new epoch |
| All three labs, 400 Mbit/s | | 125 | No finding, and no new epoch |

These trials changed the first version in five ways. The last three concern the older rule for links that stall, which also fires when large messages queue.

| What went wrong | The change |
|---|---|
| A lab with 14 of 40 servers was never drained, because at most a third of the pool could be without work | A drained server still votes, so the limit is a half |
| At 1,000 Mbit/s the step took 1.0 s, and the lab was drained. The pool made 277 steps, and 286 with the change | The slowest server must be busy for at most a third of the time, not a half |
| A lab with a slow uplink accuses those to whom it sends, and to be accused counted double. So a sound lab was relieved, and the pool made 179 steps at 400 Mbit/s | To be accused counts double only for a silence |
| With one lab drained, large moves between the other two got one of them relieved. The slow lab then had to work, and one step took 197 s | Drained servers count toward the third that may be relieved for delays |
| With all three uplinks at 400 Mbit/s, each lab had two thirds of the evidence against it, and labs were relieved in turn. The pool made 18 steps | The share that a lab would have by chance does not count |

## False alarms

`driftwell_day --servers 80`, which has throttled servers, sites 30 ms apart and the working day's faults, but no slow link.
With the first and most sensitive version, six seeds gave no finding. Two of them had `--old-scheduler`. The final version gave none either:

| Seed | Epochs that no fault caused, before | After | Steps of the working day, before | After |
|---|---|---|---|---|
| 1 | 1 | 1 | 211 | 210 |
| 2 | 2 | 1 | 178 | 199 |
| 3 | 1 | 2 | 214 | 196 |
| 4, with `--old-scheduler` | 1 | 1 | 202 | 202 |

All but one of these epochs came when half of the servers slowed down, which the count does not take as a fault. The other, in seed 3, ended because servers reported that they had turned very slow.

## What remains

- Two unrelated parties that turn slow together hide each other, and neither is drained.
- The rule needs three stretches, and two more steps are planned by then. With very long steps that is a long time, unless the rule for stalls acts first.
- The rest is not cut short when the link recovers, because a server without slices sends too little to show that.
- The figures above are from before the rule by which a one-thread server finds itself starved of CPU time. With that rule, two servers wrongly reported that they had turned very slow
  during the moves after the simulated lab was drained at 400 Mbit/s, which cost two epochs. That trial is therefore not yet a test.
- The limit of a half counts servers, not their speed.
- Nothing here was measured on a real network.
