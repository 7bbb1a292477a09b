# Scheduling queries

Queries use the time in which a step waits, and are paced while it computes. They are admitted once, and then never refused.

## The problem

The first release gave queries a bucket of CPU seconds on each server, with a burst of 1.5 s. That was wrong in both directions. Every step waits for the slowest server,
so one server's burst stalled the pool. And a server that was idle for half of each step still refused work. Each holder refused by itself, after the others had done their parts, and
the client then tried again. So under load the service collapsed. An independent review also found that debts were forgiven, so expensive queries took twice their share.

## What was built

- **Idle time is free.** The scheduler asks the executor whether the compute queue is empty. Relying on thread priorities alone was rejected on paper: sending a megabyte
  costs about 10 ms on threads that have ordinary priority, which is several times the cost of finding it.
- **Small bursts.** Wide work can save up 0.03 s. Debt is never forgiven.
- **Bulk work gets a quarter of the share.** On the working day several servers are sending a large cutout at any moment, and the step waits for each of them.
- **Fair queues, and no refusals on holders.** Only the gateway refuses, before any work is done. The working day's 200 researchers each wait for their answer, so the queues stay bounded. A token
  that floods a server delays mostly itself.

We did not build one pass for a burst of pictures. Unpacking, which such a pass would share, is the smaller part of a picture's cost.

## What the first runs showed

- **A share of a throttled machine.** A tenth of a CPU is everything that a server at a tenth of its speed has. On 80 virtual machines of mixed speed, researchers raised the mean busy
  time of a step from 0.67 to 0.78 s, but the slowest server's from 1.05 to 1.4 s. We suspect the slow machines, so the share now follows the CPU time that the process really gets.
- **Indexing put wide queries in debt.** It takes about 0.4 s at once, which a shared bucket needs 4 s to pay back. It now has its own.
- **Large answers went to the disk.** They are put together in a scratch file that lives for seconds, and should never leave the page cache. But `/proc/PID/io` showed almost no cancelled
  writes. HDF5 truncated a file that we had just made, and ext4 writes such a file out when it is closed. It also no longer waits for a sync.
- **Cutouts of a few megabytes took over a second,** on an idle pool. We first blamed the queues. `ss -ti` showed connections limited by the receiver's window for 70% of the time.

The test networks allow packets of 60 kB, and Linux then often fails to grow a window beyond two of them. Here are five transfers of 3 MB each, on new connections with a round trip of 32 ms:

| Change | Seconds |
|---|---|
| None | 1.1 to 1.6 |
| The sender limits its segments to 32,000 bytes | 0.6 to 1.8 |
| To 16,000 (kept, for HTTP) | 0.26 to 0.57 |
| To 8,960 | 0.26 to 0.29 |
| The receiver raises its low-water mark to 2 MiB for a moment (kept, between servers) | 0.15 to 0.16 |

We cannot change the researchers' own sockets, so HTTP uses the limit. Smaller segments cost more CPU on those machines, which is why it is not lower.

## Under overload

These runs had four local servers of 300,000 particles, each on its own core, with 20 to 40 ms between them and 120 researchers. There was one run of each, at about
commit 7ddcb01, on a machine that was busy with other work. A sample of the answers was compared with exports, and was right.

| Load | Seconds | Answers a second | Refused | Small queries, 99% | Wide queries, 99% | Mean step |
|---|---|---|---|---|---|---|
| The working day's | 330 | 11.9 | 0 of 3,936 | 0.45 s | 0.35 s | 0.191 s |
| Five times that | 45 | 55.6 | 0 of 2,502 | 0.39 s | 0.77 s | 0.222 s |

Steps this small mostly wait for the network, so they leave far more idle time than a full-sized run does.
