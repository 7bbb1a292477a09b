# What the fixes to 951aeee cost together

A healthy pool writes about 8% more bytes. It may be a few percent slower, but three runs cannot show that. The largest cost is availability: after an outage the pool waits for all of its members, or for the operator.

## Steps and bytes

These are runs of `bench/main_job.py --seed 7301 --steps 40`: a merger of 16 million particles on eight one-core servers. The two commits took turns on a 32-core AMD EPYC virtual machine with no other work.
Every run is listed, and every run passed its checks of digests and forces. The later commits change nothing in a healthy step.

| | 951aeee | b417991 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 3,017, 3,393, 3,422 | 3,137, 3,073, 3,527 | -7.5%, which is inside the range of 951aeee |
| Bytes written for each particle and step | 7.53, 7.42, 7.45 | 8.22, 8.07, 7.89 | +8% |
| Bytes sent for each particle and step | 6.56, 6.43, 6.48 | 7.28, 7.31, 6.94 | +12% |
| Peak memory for each particle, in bytes | 289, 282, 280 | 310, 308, 293 | +9% |
| Median force error | 5.5e-4 | 4.5e-4 | |

Most of this is probably [physics version 6](bug-gravity-rounded-away.md), whose velocity grid is finer and whose [forces are more accurate](bug-forces-that-cancel.md). A whole stored step grew from 22 to 28 bytes a particle.
The working day was not run again.

## Waits and refusals

| When | Before | Now |
|---|---|---|
| [Half of the members or more have restarted together](bug-old-disks-in-two-labs.md) | It needed four of five, or 315 of 600 | It needs all of them, or `trust-disks` |
| A majority has lost its journals | It went on, and could go back | It waits for `trust-disks` |
| [A server has had no leader for 20 s](bug-revoked-token-on-a-cut-off-server.md) | It showed its last step | It answers 503, and says what it waits for |
| `revoke token` while a server is down | It ended at once | It takes 23 s |
| [A faulty server cannot be barred](bug-known-wrong-forces-go-on.md) | The run went on with wrong forces | The run waits |
| [A run does not fit in memory](bug-run-exceeds-memory.md) | It exceeded `--memory` | It is refused, or waits |
| [A client reads a recent step that the disks had no room for](bug-shown-step-is-gone.md) | 410 | The pool replays it, which can take a third of its time |
| No grid can resolve an input's kicks | It ran with wrong kicks | It is refused |

## Formats and protocols

- The program's version is 0.2.0, and its wire version is 10 in place of 9. Old and new servers refuse each other, and [a live pool is upgraded in turn](bug-no-test-of-an-upgrade.md).
- New runs have physics version 6, and so other digests. Old runs keep their version and their bits, and their records still verify.
- The cluster configuration, commits, the journal's records, polls and the greeting on a link have new fields. Records without them are still read.
- The receipts of snapshots have checksums, and the URL of a snapshot's file names its layout.
- A server's credentials hold other members' references, and the operator's folder lists revoked labs and servers.
- etcd is reached through tunnels that admit only the present voters.

Each bug's entry has its own cost.
