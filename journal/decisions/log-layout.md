# One log for all slices, and bases in files of their own

Changes of all slices share an append-only log and bases have their own files, so a step costs one sync and old steps
go by deleting whole files.

## The problem

A server holds about 16 slices. At full size each gains 1.5 MB a step, and in tests a few hundred bytes at over a hundred
steps a second. Steps must stay loadable for 45 s, a few for weeks, and a chain forks whenever an epoch is abandoned.

## Options

These were weighed by counting operations; only the last was built.

| Layout | Syncs for a batch of 8 changes | Freeing space |
|---|---|---|
| A file for each record | 8, and 8 creations | Delete 16 files a step; 72,000 live files at 100 steps a second |
| A log for each slice | 8 | Whole files, but a fork needs a new one |
| A key-value store such as RocksDB | 1 | Compaction writes the payloads again, and it brings threads and a clock that the simulator cannot run |
| Everything in one log | 1 | One kept base holds on to 64 MiB, or must be copied |
| **Changes in one log, bases apart** | 1 | Whole files: every change dies within a bounded number of steps |

There is no index on disk, and no rename. A record names its version and its parent, so a fork is just another child,
and a file that a power cut brings back only lists some true old versions again. Opening a store of 1.2 GB reads the
heads alone and took 11 ms (`store_bench`, on a shared 32-core AMD EPYC virtual machine).

## Pacing the folds

Folding a slice of 250,000 particles takes about 100 ms of CPU. Folding at a fixed chain length would put all 16 in the
same step, as they all start together; a phase from a hash of the slice's ID spreads them, but with collisions. So at first
each settled step earned one credit for each slice held, a fold cost 48, and the longest chain went first. That became
an even round by itself, whatever slices come and go. A kept step is folded only once the floor has passed it, because
most pins have ended by then.

The credits are gone now: owners send new bases instead ([the cost of a committed step](cost-of-a-step.md)).

## What was wrong at first

- The first version went on appending to a log that someone had deleted. Every write and sync succeeded, and all of it
  was lost. A review found it; the store now checks the file before each batch.
- A failed rewrite of the journal left its file, so retries on a full disk piled them up.
- Damage to the last record of the journal cannot be told from a torn append. It passes for one, and the server is then
  one with a slightly old disk, which the protocol must allow for anyway.
