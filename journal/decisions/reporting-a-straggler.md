# When a slow server gives up a step

## The problem

On 600 machines, one server whose CPU fell to a tenth held the pool for 19 s. A server reported itself only when it had been busy for 2.5 times its usual step. That
step includes its waits, so it is long in a loaded pool and after a recovery. A server with 0.5 s of work can then run at a tenth of its speed without reaching the limit, and
does so twice, since the next step is planned already. The rule was also switched off in steps that moved many particles, and it left out the time in which the server seemed paused.
We have no log of that server, so this is a reading of the code. On 80 machines, servers that fell to a fifth reported themselves after 4.8 and 6.2 s.

## Options

| Option | Verdict |
|---|---|
| A lower multiple of the usual step | Servers that take over slices, or that meet a stall of their machine, would end epochs too |
| Predict the step's end from its first moments | It would gain about a second in each of two faults a day, and a stall looks the same at first |
| **Judge by the speed of force work** | Chosen |

A server already measures how much force work it does in a second, and a single stall counts for little in that. It now reports itself when that speed is under a quarter of
its usual one, and it has been busy for as long as its shortest recent step. At about a third, waiting for two slow steps costs as much as a new epoch. The old rule stays for a server that is
slow before it has done any force work.
