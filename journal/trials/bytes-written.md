# What a day writes

The working day of ef95b72a on 80 machines wrote 14.7 bytes a particle-step, and the goal is 10. We took its 184 commits apart. Each counts what all servers wrote during its step, and what records they sent.

| What | Bytes | How we know |
|---|---|---|
| Both holders' logs, with slices that change hands | 6.2 | Twice the records sent. Before the researchers came, the pool wrote 6.0 |
| The owner's sorted copy of each `latest` | About 7 | Minutes without other work wrote 115 to 146 bytes a particle beyond their logs. That is five copies of 26 to 33 |
| Bases of kept steps, new bases on tight disks, and repair | About 1.5 | The rest. Most of it falls in the last four minutes, when the stores' background threads were two or three times as busy |

Leases and slots write nothing that counts. A sorted copy comes every 12 s at any pace, so its share depends on the length of a step. At this day's 3.3 s, **the goal cannot be met while those copies are written.** It would take steps of about 1.5 s.
[Not writing them](../decisions/what-researchers-cost.md) has cost far more than it saved.

## What the store can save

A tight disk gave the oldest visited step new bases as soon as they freed 44 bytes a particle. A base is 33, so that happened whenever the oldest visit ended.
These are the durable bytes in the [model of a day](../decisions/visited-steps.md#room), which leaves out the cache files, over 25 minutes on disks of 8 GiB. Each pair is the bytes, and the queries that need a replay.

| New bases must free, on a disk over half and over two thirds full | Steps of 3 s | 2 s | 1 s |
|---|---|---|---|
| 44 and 40 bytes | 9.8, none | 13.1, 19 | 13.0, 863 |
| 200 and 40 | 9.1, none | 12.7, 19 | 12.4, 863 |
| 200 and 60 | 9.0, none | 12.1, 20 | 11.5, 1,613 |
| 200 and 100 | 9.0, none | 11.7, 21 | 10.9, 1,687 |

So waiting is free on a half-full disk, and costs replays on a fuller one. We chose 100 and 40. In the ten-minute day that saved 0.1 to 0.4 bytes, within 0.1 of what 200 did, and it leaves more room for cache files.

A later day on 80 machines had this change among others, and wrote 15.0 bytes. So the gain did not show there.

A checkpoint writes three bases every ten minutes, which is 0.5 bytes. Putting it on a kept step would save two of them, but it would come up to twice as often and send more. That was not built.
