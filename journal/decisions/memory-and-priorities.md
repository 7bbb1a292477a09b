# A server keeps its memory, and computes at a low priority

malloc never gives large arrays back between steps, and whatever others wait for runs ahead of the forces.

## malloc

Every step allocates the same large arrays. By default glibc maps each afresh and unmaps it after, and the kernel must
fault in and clear its pages again. Four one-thread servers with 2M particles each of `merger`, on a shared 32-core AMD EPYC
virtual machine, for each server and step:

| Setting | Page faults | Kernel's CPU | Peak memory | Runs |
|---|---|---|---|---|
| glibc's defaults | 5,200 to 6,400 | 0.066 to 0.075 s | 469 to 576 MB | 2 |
| Map only from 32 MB, and trim seldom | 294 | 0.056 s | 602 MB | 1 |
| **Never map, trim seldom, an arena for each compute thread** | 85 to 139 | 0.048 to 0.058 s | 446 to 478 MB | 3 |

We expected keeping memory to raise the peak. It does when each of the server's threads has an arena of its own. With one
arena, what the store's thread frees serves the network's next packet.

## Servers that share a machine

Each used to count all of the machine's memory as its own, so the balancer could give them more than fits. The leader now shares
it among the servers with one `--machine`, in proportion to their threads. A limit from the owner or a control group still holds.

We did not go by the machine's true identity, which would also cover `driftwell run`, whose servers pose as separate machines.
Cloned virtual machines can have the same one, and a pool that wrongly took them for one machine would wait for memory that it has.

## Priorities

On one core, a heartbeat or a relay's merge must not wait for a force pass. The compute threads run at niceness 5 and the
chores at 10; the loop, the network, the relay and store queues and etcd stay at 0. Only lowering is used, so no privilege
is needed. We did not go to 19, where any other program on the machine would all but stop the server, and with it the
pool's step. This was reasoned, and not compared by experiment.

## Direct reads and writes

The design study measured 0.3 to 0.45 s of CPU to write and sync 128 MB through the page cache, and 0.01 s with `O_DIRECT`.
`PosixDisk` copies through one aligned megabyte for each thread, and falls back to the page cache where the file system
refuses. Reads are direct too, or a scrub would check the kernel's copy and not the disk.
