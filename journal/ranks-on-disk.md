# Ranks on disk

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
nearly empty. We first let the promise stand until half of the room was really used. A fast run on disks of 60 MB then filled one of them. So the forecast still counted at once when it was over three times the room.
That tolerance has since been removed.

## When the recent steps do not fit

An independent test of 7473f2d got 410 for steps that a status or a history had shown a few seconds before, in three campaigns. In each, the leader had stopped keeping
45 s of recent steps. A status then went on naming the newest step, and only left out the header that promised it.

| Campaign | Why the recent steps were given up |
|---|---|
| `--disk 100MB`, one run | They did not fit. The forecast was 0.8 to 1.2 GB and the room about 0.5 GB, of which nearly half was used |
| `--disk 100MB`, several runs | They did not fit. The forecast was 0.66 GB, and all disks together held 0.7 GB |
| Disks of 1 GiB | Not the forecast, which was 0.9 GB for a room of about 5 GB. It happened in a new leader's first steps, and lasted for one period of notice. The cause was one disk that was over 60% for a moment, as [the last section](#giving-up-the-recent-steps-only-when-they-cannot-stay) shows |

So no better forecast could have helped. There are runs whose recent steps really do not fit. Three things cannot all hold for them: that a status shows the newest commit, that this step stays for 30 s, and that readers never slow the run.

| Option | Verdict |
|---|---|
| Always keep 45 s of steps, and let the run wait for room | The reading case above writes about 2 GB in that time, on disks of 2 GB in all. The lowest rank would set the run's pace. Rejected on paper |
| Replay a named step when it is asked for | A replay interrupts the run, so readers would slow it. Rejected on paper |
| Let a status name `latest`, and pin it | Asking for the status would need a majority and a leader, and would make the pool index steps. Rejected on paper |
| The leader offers steps as often as there is room, and answers name only an offered step | Built in 4f7fbca, measured in 65a8999, and reverted |
| **Show the newest commit, and leave out the header that would promise it** | Chosen, as in the first release. The interface ties the promise to the header |

### Offered steps, which were built and lost

An offer was a hold, so it survived restarts and changes of leader. A status named the newest offered step, a history ended with it, and a new `progress` field gave the newest commit.

Two drafts were wrong. The first offered a step every second whenever a quarter of the room allowed it. An offered step is a whole one, so a run with one step a second would have taken twelve times the room of the
logs that it had just given up. The second let a deleted run offer the last step that its branch shared, and a campaign saw that run's status go back from step 53 to 47.

The three campaigns then passed with their own seeds and faults. The one with several runs was repeated after the second draft was mended. These are single runs of `bench/small_disks.py` for 90 s, on a busy machine:

| Case | Steps: alone, and with the token | Kept steps | What the token got |
|---|---|---|---|
| Pins | 1,467 and 1,353 | 12 and 13 | 2 pins, and 30 refusals |
| Reading | 2,176 and 2,101 | 22 and 22 | All 180 answers |

It was reverted because it broke the fixed interface, in which a status gives the newest committed step that the server knows. With offers that step lagged by up to 45 s, or was null,
and a history could be a 503. Every monitor and benchmark measures progress by those fields, also on tight disks.

## Giving up the recent steps only when they cannot stay

We repeated the campaign on disks of 1 GiB (seed 201) with the disks' figures in the record. The window closed again, for about 50 s, when the disks were 39% full on average and the fullest held 440 of 821 MB.
It was the moment at which a new leader founded an etcd cluster. Each copy of etcd's files lowers a disk's capacity by 120 MB, and a voter briefly has two, which puts that disk at 63%. The statuses showed such
a dip on other disks, but missed this one. One disk over 60% was enough to end the window for the whole pool. The fastest servers of a large pool are that full all day, although 45 s of steps take only about 4% of its disks.

Now the window stays while its forecast fits in the readers' room, and no more than a third of the disks are nearly full. A single disk that fills up hands over its work, as it always did. The tolerance
for the forecast is gone too. It only delayed the end of a window that could not fit, and left its steps on the disks for 45 s more.

With this rule the same campaign kept its window throughout, while four disks passed 60%, and no named step got a 410.
