# Runs side by side

**The problem.** An epoch belonged to one run, so a replay took turns with the live run, and each turn cost two epochs. On 80 machines one client's replay stopped the run for 28 s, and replays ended eight epochs in two minutes.
While lost steps were restored, the run [kept 7% of its pace](../bugs/closed/run-crawls-during-a-restoration.md). Seven constants timed the turns, and no setting of them kept both the bound on gaps and that on restoring.

**The design** is in [the protocol](../../docs/internals/step.md#side-runs). The elections and the rules for old disks did not change. These were the choices, and they were made by reasoning unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is the live run special? | One `RunDriver` drives each run, but the live run opens with the epoch, and its tree carries the appends | Making every run a side run would save code, but adds a poll and three appends to every recovery |
| How often may a run start in an epoch? | Any number of times, if it never goes back behind a step that it has planned | Only once. A short replay could then not pass a long one, and a paused run would keep its memory |
| What do messages name? | The stint | The run. A late message of one stint would reach the next |
| May a stint's servers change? | No. The stint ends, and the next winds its slices back in memory | Joining and leaving as in an epoch. A server that left and came back would lack plans |
| How is a core shared? | A thread for each run, with a niceness from its share | One queue that prefers the live run. A tree takes 75 ms to build at 2M particles, and each of a step's seven hops would wait for such a job on some server |
| Does a share mean some servers, or some of each? | Servers of its own for a large, long run or a long queue. Otherwise some of each | Always servers of its own: the live run would move its slices for every short run. Never: see the table below |
| Which replay goes first? | Of each kind the most urgent and the oldest, at once | The highest response ratio, as before. It changes its mind as time passes, and so needs a shortest turn |

**Three traps.**

- The leader waited for an idle log before it changed runs or removed a server. Beside a fast side run the log is never idle, so it now waits only for amendments and for the active run's steps.
- A copied step was named by its source's epoch. Two replays of one epoch could then have given one name to two different sets of slices, so the source's run now enters the name too.
- A new thread inherits its parent's niceness, and cannot lower it. If a replay had been the first to need oneTBB's threads, they would have stayed slow for the live run. They are now started with the server.

**Why two runs were slow.** On two busy cores, two runs at half a share each took 1.7 times the step of a separate pool, where 1.1 was wanted. These figures are from 24 servers on a quiet machine, once each.

| Design | Compared with | Live run | Second run |
|---|---|---|---|
| Both runs on every server (ef50fe70) | Half a pool, alone on the machine | 1.35 | 1.56 |
| Servers of their own | The same | 1.26 | 1.41 |
| Servers of their own (6cda1b4d) | Half a pool, beside another | 1.06 | 1.08 |

On shared cores, the balancer and the hedges took the other run's work for changes of speed. The fullest server had 805,000 particles against a mean of 500,000, and a step asked for 7.9 hedges instead of 1.1.
The larger part was the benchmark's fault: the same step took 1.26 times the CPU time when all 24 cores were busy as when 12 were. It now loads the machine equally on both sides.
The first design was not measured that way, and other changes lie between the rows, so the gain from reserved servers is only roughly known.

**A suite.** On shared cores, 60 runs of 100,000 particles cost the live run 29% of its pace, since it waits for the busiest server. So a long queue gets servers of its own too (a236b5e4; c0d057e2 has the design before).
[The figures](../../bench/records/timings.md#runs-side-by-side) say what has been measured since.

**Why a suite was slow.** We blamed the ten places and the cost of each order, but 200 runs are submitted in about 10 s. A profile showed that splitting a small run is what costs, in cells that are exchanged and in messages.
These are CPU times for 20 steps of 100,000 particles, over that of `evolve` in the same minute. Each is one trial of nine runs on five servers of a busy machine.

| Servers that compute a run | CPU time |
|---|---|
| Five (81abff4b) | 2.6 |
| Two (2f48196d, 30ead544) | 2.2 and 1.6 |
| One, in a pool of three (71d02ff3) | 1.6 |

So the runs of a suite now divide the servers between them, and with more runs than servers each has one owner. These trials do not show that one is cheaper than two.
On 24 servers the suite now ends, after about 150 s (b5f19cae). The benchmark then failed while it printed its figures, so the live run's pace is not known, and we take 1.15 to 1.64 s a run for `evolve` from the trials above.
The suite can reserve four servers there, where a fifth would be 4.8. A pool now has a place for each member, from 10 up to 58.

**The benchmark of restoring** at first saw no replay. It killed two holders at once, which probably lost the newest step too, and a run that recomputes that stores the kept steps on its way.
With one lab after the other, the run lost 36% of its pace over 30 s, and its longest gap was 4.2 steps. Six servers were refilling their disks meanwhile.

**What it costs.** A replay needs memory beside the run, where it used to take the run's. At first it simply waited if there was none. The simulator's seed 740169 showed what that means: in a pool that is over half full, no step ever comes back while the run advances.
So one kind of turn remains, for that case alone. The leader suspends the active run for 15 s, and then leaves it alone for twice as long. Nothing about that is stored.

**Rechecks now begin by themselves,** five minutes after a failed audit, since one no longer costs the run a third of its time. At 4% of the cores and the idle time, a long stretch takes several times as long as it did in the run.

**Why a replay is still a hidden run.** All replays wait in one queue (`catalog/replay_queue.h`), but each has an ID, commits and slices of its own. We weighed three ways to change that, by reading the code, and built none.

| Design | Why not |
|---|---|
| A request is a pin on the step in its own run, and is then restored like a lost step | This would delete the pins that wait in a replay, and the replays that restore replays. But an owed step would need 2.25 steps of room instead of 1.25, just when the disks are full, and one more inventory, which takes 7 s on 600 servers |
| The same records in a list of their own | It removes no mechanism, and every loop over the runs would have to choose its lists |
| A job is a second stint of its run, and stores its steps under that run from the start | This is the one worth building, since it needs no copies and no commits. But the store takes a run's steps to rise and its physics to be fixed, so no job could go backward. And a version could be made twice in one epoch |

Owed steps briefly had the share of lost ones (6137c03b). One token's reads could then have taken half of the run's pace.

**What is left.** A change of the active run still opens an epoch, which restarts the stints.
A side run has no hot slices or hedges, and adopts no finished steps after a fault.
