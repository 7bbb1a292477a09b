# Ranks on disk

The forecast that this entry describes has been replaced by [slots and leases](slots-and-leases.md).

Readers get only the room that the run and its kept steps will not need while a promise lasts. Nothing that was promised is taken back.

## The problem

An independent audit of 488c0e0 ran four servers with `--disk 500MB`, and found that the least important data pushed out the most important.

| Case | Without readers | With one read-only token |
|---|---|---|
| `merger:n=5e5`, every 10th step kept, 32 pins of the newest step | 2,364 steps in 240 s, 12 kept | 49 steps, gaps of 96 and 136 s, 6 kept |
| `merger:n=3e5`, every 100th kept, two `latest/sums` a second | 5,042 steps, longest gap 0.4 s | 1,511 steps, gaps of up to 28 s |

Even with no reader the first case had gaps of 26 and 10 s. The audit also found these:

- Files of another program made the pool thin a finished run from 21 kept steps to 15.
- A run that could not fit was accepted, and filled the disks.
- A pin was confirmed while its step had one copy, and a second loss then took it, five times of five.
- One token could keep all 64 brief pins, so that another token was refused a step that it had been promised.

The first five have one cause. Every decision looked at how full the disks were *now*. But a pin costs nothing at first, since its step is
still in the log. It costs two whole bases a few seconds later, and then for up to an hour. By the time the disks were crowded, everything had been promised already,
and the only thing that could still be given up was the operator's kept steps.

## Options

| Option | Verdict |
|---|---|
| Grant everything, and take back the lowest rank when the disks fill | It needs no forecast. But it breaks a confirmed pin, or the 30 s for which a step stays askable. Rejected on paper |
| A fixed share for each rank | Simple, and safe. But early in a long run the kept steps use a quarter of their share, and on the working day visitors need about 35 steps. A fixed share would give them 9. Rejected on paper |
| Lower thresholds on the measured use | The delay is the cause, so any threshold is passed by what was promised before it |
| **A budget that is forecast from the run's pace, and lowered by the measured use** | Built |

[Planning disk space](planning-disk-space.md) had rejected forecasts, because they are wrong exactly when it matters. That still holds, so the measured limits remain
behind the forecast. What had been overlooked is that a measurement alone is always late.

## The design

`DiskBudget` starts from 85% of the disks, at which a server gets no new steps. It counts 41 bytes a particle, the most that a base takes, so with a
merger's 33 the plan ends near 70%. It subtracts the logs of an advancing run (nine steps' worth), what the two higher ranks hold, and the kept steps that will come while
the promise lasts: 45 s for a served step, and an hour for a pin. Pins get what is left, and served steps what the pins leave.

**The promises that nobody asks for are served steps too.** The 45 s of recent steps are one, and the 45 s of notice for a thinned step are another. The second caused the gaps without
any reader: at one kept step a second, the steps that had just been thinned out took 1.8 GB. Each is now granted only if it fits in the readers' room. Without them, a reader
needs a brief pin, and `latest` moves every 15 s as it does in a large run.

**Readers always get three steps and one pin,** unless the disks are crowded or the run waits. With fewer, `latest` could not move while a visitor stays on a step.

**When the room shrinks, the oldest served steps lose their renewal.** Our first draft refused every renewal while the total was too large. That would have dropped
nearly all of them at once, since they expire within 40 s of each other.

**One token gets half of the readers' room, and a quarter of the brief pins.** A brief pin is charged to the token that last renewed it. `latest` is charged to nobody, so a
greedy token cannot hold it back.

**With full disks the run waits for pins to end, and only then thins.** To give up a confirmed pin would be quicker, but it would lose data that was confirmed as saved. Pins cannot be renewed
then, so the wait is an hour at most. It can happen only when another program has taken the room. If that program also takes what the thinning frees, no more is thinned for an hour.

**A pin is confirmed by the inventory.** The leader marks a pin once an inventory that began after the request has found all of its copies, and the client's server waits for that mark.
We considered holding back the leader's reply instead. But the leader keeps at most 256 open commands, and pins that wait for a slow repair would have crowded out the operator's.

**The steps on which visitors stay are repaired, but last and slowly.** Before, two servers that were down together gave their visitors 503 for about 50 s. Visitors keep
about 35 steps alive on the working day, and by our estimate copying them at full speed after each fault would slow the senders by a tenth or more for half of the day. At a quarter of the speed, about
ten of them have their copies back within 35 s. That is also an estimate.

**The spare file gives way a little at a time.** It used to be deleted whole at the first write that found no room, and the program that had filled the disk took those 16 MiB at once.

## Results

`bench/small_disks.py` repeats the audit's two cases. These are single runs of 150 s, with each server on a core of its own, on a machine that was busy with other work.

| Case | Steps: alone, and with the token | Kept steps | Longest gap | What the token got |
|---|---|---|---|---|
| Pins | 2,189 and 2,130 | 12 and 12 | Under the 0.5 s at which the script looks | 3 pins, and 29 refusals |
| Reading | 3,063 and 3,153 | 23 and 23 | The same | All 300 answers |

## Wrong guesses

- We first gave the recent steps only half of the readers' room. The fault harness then saw steps vanish 3 s after a status had named them, on disks that were under 10% full.
  The pace was wrong too: we took the median time between commits, and short steps are committed in bursts, 0.6 ms apart.
- We first let a reader's pin be refused whenever the disks were full. An existing test then could not export a step from a *stopped* run. Readers are refused only while a run waits for the room.
- The hold for steps that were promised before the window closed expired by the pool's clock alone. That clock stops in an outage, and the simulator found the steps kept too long (seed 905). They now also
  leave one by one, as they would have with the window open.

## A forecast that ended a promise too soon

A fault campaign on three servers got 410 for steps that a status had named two seconds before. Its steps took 20 ms, so 45 s of them were forecast to be slightly more than the room, although the disks were
nearly empty. We first let the promise stand until half of the room was really used. A fast run on disks of 60 MB then filled one of them. So the forecast still counts at once when it is over three times the room.
