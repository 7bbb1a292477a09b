# Claims and leases

## The problem

The manual promised that a named step stays for 30 s, and that a run never slows for its readers. On disks without room for the last 45 s, both cannot hold.
The code bridged the gap with notice, holds on unpinned steps, four kinds of owed step, lingering pins, waypoints, and runs that made way. Four open bugs lay in that machinery.
The waypoints also made a pool without queries write 13.6 bytes a particle and step on disks of 4 GiB, where release 0.6 wrote 8.1.

## The options

| Option | Why it won or lost |
|---|---|
| Always store the last 45 s, and slow a run whose steps do not fit | It is the simplest, but the run then pays for readers who may not exist. It was not built |
| Keep notice, and tune the waypoints | A promise of room can never be taken back, so every decision must look 45 s ahead. That is what had made the rules so many |
| **Promise only that a step can be asked for** | Room can then be taken back at any moment, and no decision looks ahead. The price is a 503 in the middle of a visit |

[An earlier design](slots-and-leases.md) had rejected the eviction of running leases, because it took back a promise. We changed the promise.

## The design

[The manual](../docs/internals/storage.md#claims) has the rules. These are the choices that it does not explain.

- **The leases are rows of the list of holds,** and no list beside it. The limits on that list, its rebuilding after a revocation and the sweeping of deleted runs then cover them with no new code. A pin's state is ignored, so not even a forged one can be evicted.
- **A step that is coming back has a state of its own.** Stores keep its slices, but no query or replay reads them until an inventory has found it whole. That costs one inventory, and spares the queries every case of a step that is held but absent.
- **A reader's replay has a tenth of the cores,** and not the half of a lost step. Otherwise any token could halve the run's pace.
- **A step whose commit has been thinned out cannot be stored in its run again.** That happens when the lease on a replayed step is evicted. It comes back as a client's replay does.
- **A stopped run keeps its claim until another needs the room.** An earlier fix checked the room at every `resume`, and [refused one just after a `stop`](bugs/resume-skips-the-check-of-room.md). A claim that is simply kept would refuse submissions that 0.7 accepts.
- **On tight disks a fast run keeps only its last second.** A longer log would take the disks past two thirds, where stores write a base every six steps.

The largest run that `submit` accepts is the same as before, since the three steps of `latest` take the place of the three waypoints.

## What it costs

A restored step lies in the replay and in its run at once, so it needs 1.6 steps of room where the replay of an owed step needed 1.25. A claim has two.
Without waypoints, and with nobody reading `latest`, a shown step of a fast run on tight disks can be 45 s of computing from the nearest stored one. It was 6 s.

## What it gains

`bench/small_disks.py` ran a412eb5d and f48b12ad in turn, three times each, on a quiet machine with 32 cores. The first four pools have the largest run that disks of 25 MB accept, and a reader who asks for shown steps for 70 s.

| Pool | a412eb5d | With leases |
|---|---|---|
| Healthy: the second wait for a step from 20 s before | 10 s | **25 s,** with one 503 |
| The same pool's steps meanwhile, in a window that the last read lengthens | 357 to 366 | 435 to 466 |
| One server of four lost: a typical wait for a step from 3 s before | 6.6 s | 3.5 s |
| Two of five lost | 7.0 s | 3.6 s |
| Three of six lost | 7.2 s | **9.8 s** |
| The same pool's steps, and its waits for room | 129 to 134, with 13 to 21 waits | 197 to 215, with 0 to 1 |
| Seven servers, two disks emptied: 32 to 48 kept steps are back after | 30, 39 and 45 s | 18, 21 and 23 s |

The last row is the gain of restoring independent stretches at the same time, since no lease has a part in it. The waits for room are counted from the pool's start, so the one that is left may be that of the losses.

**The bytes written fell, but 8 is not shown where 13.6 was measured.** With two million particles a server on 4 GiB, both wrote 7.4 to 7.6 bytes a particle and step. But the steps took 1.2 s and the run ended at step 120, which is too slow and too short for the waypoints that had written 13.6.
At a sixteenth of that size, with 375,000 particles, disks of 256 MiB and 300 steps of 0.6 s, a412eb5d wrote 15.2 bytes and this design 10.3. That is one trial each on crowded cores, and we did not find where the rest goes.
In the model of `visitor_room_test.cpp`, ten minutes with steps of 0.6 s now write 7.7 bytes.

In that model's working day on 8 GiB, 9, 17 and 99 of 11,900 queries need a replay, with steps of 1.4, 1 and 0.7 s.

## What went wrong on the way

Thinned steps first stayed wherever the pool as a whole had room, and so filled the one small disk that a run with three copies needed. `test_unequal_disks.py` found that.
Other stretches first began even while a run waited for one, which two older tests forbid.

## What was not done

- **The campaign with seed 306 was not run again,** so [its bug](bug-many-lost-steps-come-back-slowly.md) stays open. One long stretch can still be computed only from its two ends.
- **A client's replay still [borrows the run's memory](bug-replay-stops-a-large-run.md).** That of an evicted step no longer does.
- **[`leave --dir`](bug-local-leave-makes-one-copy.md)** needs a departure that knows whether the server will be back.
