# When a server may refuse for good

## The problem

A 404 or a 410 tells a client to stop asking. An independent audit of 488c0e0 got both from servers that were merely behind. A server that was cut off said 410 for a step that the
others had replayed, in three tries of three. In the fault campaigns, four requests got a 404 for a run that had committed steps. An earlier review had found two more such refusals,
which were mended without tests.

Each refusal had its own guard: a wait of 300 or 500 ms, the leader's status, a comparison of epochs, or the mere presence of a leader. The simulator ran none of that code.

## The rule

**A final refusal needs a view that has all that the pool had committed when the request arrived.** This is a linearizable read, done as Raft's read index does it. When a handler
refuses, the server asks the leader for a read barrier. The leader commits an append and names it, the server waits until its view has that append, and the handler runs again. If any of
that fails, the answer is a 503. This is done in one place, `query/run_routes.cpp`, and replaces all the guards above. Answers that succeed pay nothing.

| Option | Why not |
|---|---|
| Trust a view that has heard from the leader lately | A server cannot know what it missed in the last second, or during a pause |
| Ask the leader for its status, as before | A leader that has been replaced answers from its old state. Only its timers would then protect the answer |
| Poll a majority, as `latest` does | Every refusal would send messages to the whole pool from its own server, and could not share them with other servers' refusals |

An append costs every server a small synced write. So each server asks for one barrier at a time, and the leader issues at most four a second for all of them. A refusal can therefore wait for a
quarter of a second, or twice that if it just misses a barrier. Before, a refusal about a step waited for 300 ms.

## Running the handlers in the simulator

The handlers block, on condition variables and futures. They now wait only through `env/threads.h`. The simulator gives each request a real thread, and passes control between it and the loop, so that
only one runs at a time. Two other ways were considered, and not built. Fibers would need a new library, and would share one thread's record of exceptions in flight and its oneTBB arena. A separate,
non-blocking function for the decision would have left out the pins, the caches and the retries, where such bugs also hide.

The service runs in one seed of four, in which no queries were made before, so the other seeds keep their random draws.

| Planted bug | First seed to fail | Seeds that fail, of all kinds |
|---|---|---|
| `refusal-from-an-old-view` | 54 | 20 of 236 |
| `gone-from-an-old-view` | 202 | 2 of 300 |
| `barrier-not-awaited` | 22 | 6 of 300 |
| `answered-step-not-kept` | 10 | 21 of 215 |

**One bug was not caught.** A leader that answers a barrier at once, without an append, passed 600 seeds, even with clients that prefer a leader that has been replaced. The likely
reason is that such a leader gives up its epoch before the others have elected another and committed. So no test shows that the append is needed, and that bug is not in `plant_bugs.py`.
