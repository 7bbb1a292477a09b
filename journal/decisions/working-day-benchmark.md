# The working day's benchmark

## The problem

The first release was measured one hardship at a time, and its query load was too kind: small requests, all about `latest`,
with no retry after a refusal. An independent review played slow servers, faults and realistic researchers together on 80
one-core virtual machines. The mean step was 5.4 times the ideal one, against 2.8 in a healthy pool, and about a third of
the ID lists and pictures were never answered. No command in the repository could show that.
[performance.md](../../docs/concepts/performance.md#running-the-working-day) defines the load that `bench/working_day.py` now plays.

## Decisions

**One plan, and the same two programs everywhere.** `prepare` draws everything from the seed into one file. A supervisor
beside each server plays that server's faults, and a client plays the operator and the researchers. The mode for one machine
starts those same supervisors. We did not extend `driftwell run`, because the benchmark must also drive the first release,
which cannot put its servers into separate networks.

**The supervisor takes no orders.** At each moment it works out from the plan and the clock what should hold: down, paused,
or running at some speed. So machines need no connection for control, and a machine that lost power needs only the same
command again.

**A process delays the packets.** Our kernel has no netem. Each site is a network namespace with a TUN device, and a small
process holds each outgoing packet for half the round trip. With 30 ms set, the median round trip was 30.7 ms at rest, and
30.3 ms (32.4 ms at worst) while four streams carried 340 MiB/s, which cost the two processes 0.4 of a core. The report says
how many packets were late. The work of receiving a packet falls on that process and not on the server's core, which
flatters the servers a little.

**Signals slow the CPUs.** `bench/throttle.py` stops and continues a server 50 times a second. A quota in a control group
would let a server that has just waited run at full speed for a while, and it needs root on every machine. We did not measure
the two against each other.

**The disks are real file systems.** On one machine, each server has ext4 on a loop device. A power loss shuts the file system
down without writing its journal: in a trial, a file that had not been synced was gone, and one that had been was there. The
kernel limits the device's rate: 30 MiB with a sync took 3.05 s under the limit, and 0.04 s without. One difference from a
real power loss remains. The peers' connections are reset at once, where a dead machine would stay silent.

**Researchers wait for their answers.** The old load sent queries on a fixed schedule and dropped those that were refused.
That hid the retries, which are what turns an overload into a collapse. Each researcher is now a thread. The client used 0.04
of a core for 43 answers and 52 MB a second over plain HTTP, and sent 99% of its queries within 2 ms of their time, so we did
not try an asynchronous client. Each report repeats those two figures.

**Places come from one subsample.** The old load asked for up to 255 profiles to learn which radius holds how many particles.
The new one sorts distances within one subsample of 50,000 particles, follows the galaxies with one `centres` query every
10 s, and corrects a place's radius by the count of each cutout. For cutouts meant to hold 1e3 to 1e5 particles out of a
million, the median was 9,287, and 80% were between 1,476 and 48,461. A cutout counts as small or large by its true size.

**Only two steps are checked.** An export of 160 million particles is 10 GB. So the client pins one latest and one kept step
at random moments, and saves up to four answers of each kind about them. Pictures that will be checked are asked for as
numbers and not as PNG. `centres`, status and history are not checked. A test shows that the check fails against the export
of another step.

## Choices that the definition left open

- Sizes are spread evenly over the logarithm of their range. The lengths of visits are spread evenly.
- The speeds are dealt out in their exact shares, so that two seeds differ less. Their mean is 0.715 on 80 servers.
- A server has one fault at a time, and a slowed CPU never makes a slow server faster.
- A 410 counts against the pool only within the 30 s for which the API promises the step. After that, the researcher moves to
  `latest`, and the time of the first try still counts.
- A researcher whose server is down moves to another. The table counts that as unreachable, apart from refusals.

## A mistake

At first the last try of a query had only what was left of the 30 s, and at least one second. On an overloaded pool most
unanswered queries then ended in our own timeout, which hid the pool's reason. A last try now gets 5 s.
