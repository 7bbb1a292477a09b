# Faults on real processes, judged from outside

One machine, real etcd, real power cuts and a checker that trusts only `evolve`; planted bugs showed what it could not see.

## The problem

The simulator replaces the threads, the network, the disk and etcd, and its referee reads the product's own structures.
A second check had to cover just those parts, and to see only what a client or a disk would.

## Choices

| Need | Chosen | Instead of |
|---|---|---|
| Partitions | The whole run in one network namespace. Each server is restarted under its own group ID, and nftables marks a connection with the groups of both ends | A namespace for each server, which would need other addresses than `run` hands out, and so would not test what users run |
| Power cuts | ext4 on a loop device, stopped by `EXT4_IOC_SHUTDOWN` without a flush. The same gives full and failing disks | `kill -9`, which keeps the page cache and so proves nothing about syncs |
| The truth | One chain of `evolve` for the digests, and side chains from its snapshots for the steps that clients saw | Exports from the pool itself, which would agree with any wrong answer |
| Promise 2 | A second reader of the disk format, 140 lines of NumPy, and `export` as well | `export` alone, which shares the store's code |
| Large answers | The hash of their sorted records | Whole bodies. Six minutes on 15 machines took 8 MB |
| Gaps | Reported | Asserted: on a shared machine the test would fail for no fault of the code |

The second reader has a price. The packed format changed within minutes of its writing, and the reader broke.

## What it found

No broken promise. Eight seconds of flapping links had raised the leader's patience so far that the next two faults cost
7 and 9 s, and one dead link between two workers took three suspicions and 10 s, as each end blamed the other in turn.
The first was mended in 4276cfe, and the second for good by the detours of eda0b6e. A folder named `etcd` beside the program was taken for etcd, and the pool then waited in
silence. Reading the code found more than running it: a log that was deleted while open still counted as durable, an old
disk could bring back an old membership, and a hung disk could stop the pool for five minutes.

## Wrong guesses

- **That a harness which passes is a harness that looks.** Of six planted bugs it first missed two and barely saw a
  third. A minority with no majority rule still stood still, because it lacked slices; with five copies on seven servers
  it runs on, and is caught. A commit on one copy was invisible because the follower is nearly always in time.
- **That packet loss would make a copy lag.** With 2% loss and four power cuts the planted bug went unseen, and so it
  did with all links between seven workers cut. With three servers, where the leader still reaches both, one power cut
  in nine caught it.
- **That a real power cut would show a missing sync of the slices.** They are written directly, and ext4 saves their
  sizes with the next sync of any file. That bug is the simulator's to find.
- **That any server can speak for the pool.** The test of a failing disk asked the first server why the victim had
  stopped, and hung when the first was the victim. It now asks both another server and the victim.

The figures are from a shared 32-core AMD EPYC virtual machine. The results are in [the guarantees](../../docs/concepts/guarantees.md).
