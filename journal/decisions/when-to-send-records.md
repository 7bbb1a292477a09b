# When to send a step's records

A record travels when its sender and its receiver both wait, and at the latest when the next step's walk begins. The last section has the latest trial.

## The problem

We traced every server's phases on 268 one-core virtual machines. In a step of 1.0 s the median server finished its drift at
0.72 s, and the last at 0.99 s. A drift needs 0.03 s of CPU, but took 0.09 to 0.13 s, as the same core was encrypting and
sending the records of the step before. The last server paid that while everyone waited for it. Later in the step nearly all
servers stood idle for 0.1 s, waiting for the top of the tree.

## Options

Four ways took turns in one run of 240 steps on 64 machines, five steps at a time, so that all met the same conditions. Steps
that write new bases are left out.

| Records are sent | Steps | Median, ms | Mean, ms |
|---|---|---|---|
| At once | 34 | 792 | 833 |
| After the drift | 34 | 801 | 808 |
| When the server's own tree is built | 37 | 775 | 798 |
| After 60 ms of idleness, or when the tree is built | 38 | 757 | 800 |

We took the last. Early servers send while they wait for the late ones, as before, and late ones while the relays work. It also
needs no special cases: a server that waits for a plan, or for a record of a slice that it takes over, is idle too.

The quartiles of each row are about 110 ms apart, so the gain is likely but not sharply measured. An earlier try on 8 machines
had shown nothing, as so small a pool has little idle time to use. The price is that a commit trails its step by up to 0.2 s more.
The other three ways were switches in a test build, a line each, and were never committed.

## Later: the receiver must be early too

The rule above looks only at the sender. Once each step recorded its slowest server's busy and CPU time, a run on 80 one-core
virtual machines showed what it leaves out. The slowest server was another one in each step. It was busy for 1.15 s, but its
whole process used only 0.78 s of CPU. The rest went to the kernel and to the network's tunnel, which take about 10 ms for each
megabyte that arrives. The early servers sent their records while they waited, and so they sent them to the very server that
they were waiting for.

| Option | Result |
|---|---|
| Other priorities for the threads | Steps of 1.48, 1.47 and 1.48 s. No priority reaches the kernel's part |
| Send when the backup's migrants for the next step have come | Not built. The last server would then get them while it builds its tree, for which everyone waits |
| The backup says when it has waited, and the deadline is the next walk | Not built. The last server would begin the next step with a handicap |
| The same, and the deadline is the walk after that | Chosen. A server is seldom late twice running, so nearly every record travels in idle time |

"Has waited" is now 15% of the server's last step, in place of 60 ms, so that it also suits servers with many cores. The price
is that a commit can trail its step by two steps in place of one, so a failure can cost one more step.

## Later still: the deadline is the next walk

On the working day that price was far higher than we had thought. A loaded pool has little idle time, so most commits waited for the deadline. On 80 machines
the median commit came 3.7 s after its step had ended, which was 1.4 steps, and every fault threw away one or two finished steps.

Four ways took turns, eight steps at a time, in 420 s on 80 one-core virtual machines. They had the day's mixed speeds, pauses, kills and slow CPUs, a round trip of
28 ms between any two, and a light load of researchers. The commit "Let four ways of sending a step's records take turns, for a trial" has that code. Steps that build a served step
are much longer and did not fall evenly, so the table gives the result of a regression on each step's CPU time and bytes, and also the plain mean of the steps without such work.

| Records are sent | Step, over the first row's | Mean of the quiet steps | From a step's end to its commit, median |
|---|---|---|---|
| When both ends wait, or at the walk after next | | 1.62 s (33 steps) | 2.54 s |
| At once | +0.09 ± 0.05 s | 1.74 s (27) | 0.54 s |
| **When both ends wait, or at the next walk** | −0.01 ± 0.05 s | 1.61 s (22) | 0.97 s |
| When the owner first waits | +0.08 ± 0.05 s | 1.74 s (18) | 0.85 s |

We had expected "at once" to win, and it does give the earliest commits. But it costs about 5% of every step, since the last server then receives its records while all others
wait for its tree. The earlier commit would save only about 1% on the working day: a third of a step in each of eleven faults. The errors are large, but the sign agrees with the
first trial above. So we took the third way. The late deadline had gained nothing.
