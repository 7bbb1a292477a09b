# One account of a server's memory

## The problem

[A server with 4 GiB was killed](../bugs/closed/caches-exceed-a-small-machine.md). The samples of that day show that better constants would not have saved it:

| Resident memory, in GB | Without queries | With them | At the worst |
|---|---|---|---|
| A server with 1.5 million particles | 0.73 | 2.1 | 2.3 |
| One with about 4 million | 1.4 | 2.8 | 3.6 |

Queries had a budget of 1.0 GB and took 1.4. A large move and a replay then added 0.8 GB, which stayed, since we tell malloc to keep what is freed.

## The options

- **Smaller budgets.** To be safe they must leave over a third of the machine unused, and the slices that queries cannot keep are rebuilt at great cost. We did not try it.
- **Give all freed memory back at once.** Every step would then fault its large arrays in again, which is why the heap keeps them.
- **Count what we can, and measure the rest.** We chose this.

## The design

Each run's particles, the hot slices and the open slices of queries enter their bytes in one `MemoryAccount`, in that order of claim. So a replay that loads its slices displaces the caches, and the leader's check of fit can go on ignoring them.
A thread measures the process four times a second. The limit is `--memory`, the control group's limit, or what the process holds plus what the machine has left, whichever is least.

Above 88% of the limit, the heap's free pages go back to the system. What is then resident and unclaimed comes off the caches' room, which ends at 75%. Queries keep a sixteenth of the limit in any case.
The heap is also trimmed when the claims have halved. A server without slices frees the arrays of its force passes once its last step is committed.

The unclaimed part must be measured only after a trim. Otherwise the memory that a cache has just freed counts against that cache, which shrinks to nothing.

## What is left

The account could not refuse work at first. [Work now claims its memory](../bugs/closed/work-claimed-no-memory.md), but [a small server can still pass its limit](../bugs/open/server-can-run-out-of-memory.md).
