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

