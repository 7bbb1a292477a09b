# The query engine

Queries now run on the event loop and on the pool's one network layer, so the simulator checks them. They have no leases, heartbeats or routes of their own.

## The problem

The first release's queries had their own probes, paths and retries, a thread for each request from a peer, and a protocol of leases for `latest`. None of it could
run in the simulator, so the third promise was checked only by the fault harness. Every wide query climbed to the leader, which merged all their answers.

## Blocking or not

An answer such as `centres` is a loop of two dozen scans, and reads best as plain code. Coroutines would have kept that and put everything on the loop. But the
answers also use HDF5 and files, which block anyway. So the engine takes callbacks, and each request's own thread waits for it through one small class.
The simulator runs the engine, and not the parsing and encoding above it.

## `latest`

| Option | Outcome |
|---|---|
| Ask the leader | Rejected on paper. A leader that has been replaced can still answer, so it needs a lease, and a new one must wait that out |
| Put it in the replicated configuration | Rejected on paper. Two servers see a change at different times, and each read would wait for an append |
| Leases from a majority, as before | It worked, but needed holds, objections, proposers, and clocks that run at the same rate. A restarted server forgot its vote |
| **A register read through a majority** (built) | Each read costs one round through the tree, like a list of IDs |

Only about one query in twenty asks for `latest`, since a visit then stays on its step. So the leases saved little. Reads that arrive together share a round.
A restarted server abstains for steps older than its start, which closes the old hole.

## Which holder serves a slice

The first release asked the owner, so that each slice was rebuilt only once. But half of all queries go to three places, and each place has one owner. Both holders now
store a served step for reading anyway. So the map prefers the backup, up to 1.5 times the particles that it owns. One server's slices have eight different backups.
This was chosen by reasoning, and not measured against the owner.

## Slow and dead holders

A tree reduction ends only when everyone has answered, so its origin cannot tell who is slow. But a holder whose CPU or disk is slow still has a working event loop. So it asks
for help itself, slice by slice, and takes whichever result comes first. A helper that is behind with its own work refuses, so an overloaded pool does not double its work.

The first working day on 80 one-core virtual machines lasted 300 s, with mixed speeds and eight faults. The first release left 45% of its queries unanswered. With the new engine:

| Queries | Sent | Refused at first | Median | 90% | 99% |
|---|---|---|---|---|---|
| Small | 2,863 | 11 | 0.16 s | 0.46 s | 5.1 s |
| Pictures, profiles and histograms, with the burst | 1,517 | 7 | 0.41 s | 1.5 s | 6.3 s |
| Tracks | 97 | 0 | 0.46 s | 5.1 s | 10.5 s |

The tails missed their limits of 1, 4 and 3 s. From the times of the slow queries we inferred these causes:

- Many lists of IDs took 5.08 s. That is how long the network layer waits for a server to which it has no link, and the only holders left of some slice were dead. Such a
  holder now gets 1 s. A list of IDs first asks the others, and is finished if they have found every ID.
- Tracks waited for a kept step that had just been committed. Help was asked for once, just when every server was indexing and refused. It is now asked for again, and
  a track by default ends at `latest`.
- For about 50 s two servers were down that were both holders of some slice. Steps that visitors stay on are not repaired, so queries that needed that slice got 503. That remains so.

## What is still open

Every answer promises its step for 30 s more. So one token that goes on asking about many steps keeps them all alive. The pool allows 64 such steps in a large run, and other
researchers' new steps are then refused. A limit for each token would have to be kept for the whole pool, and has not been built.

## Size

Without comments and blank lines, the first release's `query/pool` and `latest` had 1,361 lines. The engine has about 680, and the blocking classes above it about 570. The holder's
side grew from 150 lines to 315, because it is asynchronous and asks for help. So there are fewer mechanisms, but hardly fewer lines.
