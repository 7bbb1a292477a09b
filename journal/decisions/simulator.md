# A simulator for the protocol

The product's own cluster code runs in virtual time from a seed, at under 0.1 s of one core a seed. It found the sixteen
bugs below.

## The problem

The promises must hold whenever a fault comes: in a handover, in a change of members, between two writes. Real
processes give a few faults a minute, and a failure that cannot be repeated.

## Choices

- **The real code, not a model.** A model in TLA+ would check the design, but most of what went wrong was in the gaps
  between features, which a model leaves out. The price is that every part of `src/cluster` reaches the world only
  through `src/env`.
- **A job takes effect at one moment of its duration.** Threads or coroutines that stop inside a job would find races
  within the store, but would cost most of the speed. The thread sanitizer covers those. A power cut can still fall inside
  a job: the disk fails after a drawn number of operations, and the process ends there.
- **Rebuild the disks, and trust no bookkeeping.** To check that a step is durable, the referee copies what is synced,
  opens a fresh store on it and loads the slices. Copies of a disk share their bytes, so this is cheap enough for about
  half of all steps.
- **A process for each seed.** A failed assertion or a hang is then one line of a report, not the end of a campaign.
- **About half of the kinds of fault in each seed** (swarm testing, Groce et al. 2012), so that rare pairs meet.

## What it found

None of these showed a wrong digest. The first 3,000 seeds gave 11 failures, from the first four rows. The rarest
of the others came twice in 100,000 seeds.

| Bug | Effect |
|---|---|
| The death of a draining server that had left the roster, but not yet the tree, was ignored | Hang |
| A newcomer relayed its whole plan, which a server that had missed its first plan took for that | Hang |
| A leader that was drained during a pause held the steps and waited for them | Hang |
| An old disk with the founder's one-member charter elected itself | Rollback |
| The same through a third server, when those who had seen the newer charter had empty disks | Rollback |
| A new council waited for a voter who would hear of it only after a commit | Hang |
| A lost dismissal left a server answering pings for ever, with old steps | Stale server |
| With three copies on three machines a drain never ended | Hang of the command |
| A new leader counted a step's retention from before it was shown | Step gone early |
| A tidy that was queued before an upload deleted it | Lost initial conditions |
| Audit samples of a replaced run were checked with the new run's physics | Honest servers barred |
| So were slices that were still being copied | False report of damage |
| Two leaders that had handed over, and then stayed, both refused to stand | Hang |
| A restarted server did not know where to answer a relayed roll call | Endless new epochs |
| A server that lost its disk during a roll call answered it again, and took the plan made for its earlier self | Hang |
| Garbled decrees, commits and roll-call answers | Crash or endless loop |

## What we got wrong

- **Recovery hides bugs.** Any internal error opens a new epoch, which mends it, so a repeated batch of migrants or a
  missing epoch fence would only cost time. The referee now forbids such errors unless a disk was damaged.
- **Ten thousand seeds are too few after a change.** The last hang in the table came twice in 100,000. We had thought that
  a promise on disk kept a restarted server out of its old epoch, but a lost disk takes the promise with it. Now a plan
  names the incarnation that answered, and any other refuses it.
- **Random faults seldom make the worst case for old disks.** With the catch-up rule removed, one seed in 2,000 failed.
  So we added a fault that stages it: some servers miss steps, and return first along with a lab that has forgotten
  them. Now one seed in 55 fails.
- **The simulated operator broke the rules three times.** It switched off a server that was drained but not yet removed,
  and one that had just been enrolled again, and it restarted one after the storm had ended. Each time the pool was right
  to wait. The operator was mended, and the checks were left as they were.
