# What the fixes to 951aeee cost together

A healthy pool writes about 8% more bytes. It is probably 3 to 8% slower, though the runs of one commit differ by more than that. The largest cost is availability: after an outage the pool waits for all of its members, or for the operator.

## Steps and bytes

These are runs of `bench/main_job.py --seed 7301 --steps 40`: a merger of 16 million particles on eight one-core servers. The two commits took turns on a 32-core AMD EPYC virtual machine with no other work.
Every run is listed, and every run passed its checks of digests and forces.

| | 951aeee | b417991 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 3,017, 3,393, 3,422 | 3,137, 3,073, 3,527 | -7.5%, which is inside the range of 951aeee |
| Bytes written for each particle and step | 7.53, 7.42, 7.45 | 8.22, 8.07, 7.89 | +8% |
| Bytes sent for each particle and step | 6.56, 6.43, 6.48 | 7.28, 7.31, 6.94 | +12% |
| Peak memory for each particle, in bytes | 289, 282, 280 | 310, 308, 293 | +9% |
| Median force error | 5.5e-4 | 4.5e-4 | |

Most of this is probably [physics version 6](../bugs/closed/gravity-rounded-away.md), whose velocity grid is finer and whose [forces are more accurate](../bugs/closed/forces-that-cancel.md). A whole stored step grew from 22 to 28 bytes a particle.
The working day was not run again.

The same was measured again for version 0.3.0, at b5aff96.

| | 951aeee | b5aff96 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 2,692, 3,109, 3,444 | 2,800, 3,240, 2,903 | -6.6%, which is inside the range of 951aeee |
| Bytes written for each particle and step | 7.42, 7.27, 7.65 | 8.06, 8.08, 7.84 | +9% |
| Bytes sent for each particle and step | 6.41, 6.39, 6.61 | 7.11, 7.15, 6.97 | +11% |
| Peak memory for each particle, in bytes | 282, 295, 307 | 291, 290, 303 | -1% |

And once more for version 0.4.0, at 9da5080.

| | 951aeee | 9da5080 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 3,365, 3,173, 3,388 | 2,882, 3,263, 3,375 | -3.0%, which is inside the range of 951aeee |
| Bytes written for each particle and step | 7.56, 7.44, 7.34 | 8.03, 8.11, 8.06 | +8% |
| Bytes sent for each particle and step | 6.68, 6.37, 6.37 | 7.16, 7.23, 7.32 | +14% |
| Peak memory for each particle, in bytes | 300, 285, 283 | 307, 282, 281 | -1% |

And for version 0.5.0, at 7a213f1, whose physics version 9 has larger cells. The machine was noisier. In the quietest pair of runs, the second, the difference in pace was 1.4%.

| | 951aeee | 7a213f1 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 2,710, 3,242, 2,849 | 2,588, 3,198, 2,636 | -7.5%. It was slower in each pair |
| Bytes written for each particle and step | 7.47, 7.27, 7.49 | 8.09, 8.05, 7.78 | +8% |
| Bytes sent for each particle and step | 6.49, 6.45, 6.50 | 7.28, 7.53, 7.19 | +12% |
| Peak memory for each particle, in bytes | 290, 292, 290 | 321, 318, 306 | +10% |

Each time the median was lower, by 3 to 8%, so a real loss of that size is quite possible.

## Waits and refusals

| When | Before | Now |
|---|---|---|
| [Half of the members or more have restarted together](../bugs/closed/old-disks-in-two-labs.md) | It needed four of five, or 315 of 600 | It needs all of them, or `trust-disks` |
| A majority has lost its journals | It went on, and could go back | It waits for `trust-disks` |
| [A server has had no leader for 20 s](../bugs/closed/revoked-token-on-a-cut-off-server.md) | It showed its last step | It answers 503, and says what it waits for |
| `revoke token` while a server is down | It ended at once | It takes 23 s |
| [A faulty server cannot be barred](../bugs/closed/known-wrong-forces-go-on.md) | The run went on with wrong forces | The run waits |
| [A run does not fit in memory](../bugs/closed/run-exceeds-memory.md) | It exceeded `--memory` | It is refused, or waits |
| [A client reads a recent step that the disks had no room for](../bugs/closed/shown-step-is-gone.md) | 410 | The pool replays it, [in short turns](../bugs/closed/long-turns-of-restoring-replays.md) that can take most of its time |
| No grid can resolve an input's kicks | It ran with wrong kicks | It is refused |
| [The disks have no room to recompute a step beside the run](../bugs/open/owed-step-never-comes-back.md) | The run was accepted | It is refused. The largest run is 30 to 40% smaller than in 0.2.0 |
| [The pulls on most particles all but cancel](../bugs/closed/forces-that-all-but-vanish.md) | The forces could miss their accuracy | They take 5 to 25 times as long |
| [Most particles' pulls cancel beyond what floats can tell](../bugs/closed/forces-that-all-but-vanish.md) | The same | They are summed directly, which took 11 to 17 times as long at 60,000 particles |
| [A link's queue is full](../bugs/open/full-uplinks-look-like-silence.md) | Sound servers were left out | A hang is noticed up to 1.5 s later. Among servers with `--bandwidth`, a lossy one was relieved 10 to 25 s later |
| [One server's disk stalls for over a second](../bugs/closed/blocked-server-costs-seven-seconds.md) | The pool waited for it | It is left out, which costs an epoch |
| [Lost steps are being restored](../bugs/closed/run-crawls-during-a-restoration.md) | The run had a third of the pool's time | It keeps a tenth of its pace, or less |
| [`remove` lacks room for copies](../bugs/closed/removal-refused-for-a-moment.md) | It was refused at once | It waits for up to 90 s |
| [A stopped run's folders are old, or mostly missing](../bugs/closed/resume-from-a-stale-minority.md) | It resumed, and could drop a run | It waits for the operator's word |

## Formats and protocols

- The program's version is 0.5.0, and its wire version is 12 in place of 9. Versions 0.2.0, 0.3.0 and 0.4.0 had 10, 11 and 12. Old and new servers refuse each other, and [a live pool is upgraded in turn](../bugs/closed/no-test-of-an-upgrade.md).
- New runs have physics version 9, and so other digests. A pool refuses such a run while a server of version 0.4.0 works in it. Old runs keep their version and their bits, and their records still verify.
- The cluster configuration, commits, the journal's records, polls and the greeting on a link have new fields. Records without them are still read.
- The receipts of snapshots have checksums, and the URL of a snapshot's file names its layout.
- A server's credentials hold other members' references, and the operator's folder lists revoked labs and servers.
- A pin records the run through which it was asked for.
- A release can name its pin, and operators have a route that lists the pins which a server has seen.
- A replaced run stays recoverable until it is deleted, and the folder of a local run has the file `last-config`.
- etcd is reached through tunnels that admit only the present voters.

Each bug's entry has its own cost.
