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

## Servers that are always throttled

A server with one thread also probes its share of a core before it reports itself. The limit was a third of a whole core. On a day on 80 machines, seven epochs ended because servers that are always
held to 0.4 or 0.5 found 16 to 33% while their own queries ran. The probe is now compared with that server's usual share. The next six days had no such epoch.

We first feared that the simulator would not show this, and it did not: it charged a slowed server for the time that passed, as if it had used a whole core. It now counts CPU time as a throttle does.

One case is still missed. A server that fell to 0.28 of its usual speed did not report itself, and made two steps last 6 s. By the estimate above, that is close to the price of a new epoch.
