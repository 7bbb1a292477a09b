# Checking release 0.8

A model that wrote none of the product checked [the promises](../../tests/promises.md). [The record](../../bench/records/promises.md) has the results and what is lacking, and this entry has how each run was made.
The machine's 32 cores were shared, at a load of 70 to 400, and the check got about four of them. So the times say nothing about speed.

**A wrong guess cost most of the check.** It began on the branch with takes (faa70f56), which was expected to become the release, and was then held back. Little time remained for the real code.

## What the harness lacked

- **No campaign had stripes.** Links get none over a loopback. `--ordinary-network` now sends the servers' packets through the working day's forwarder, with 1,500 bytes, Reno, 30 ms and 0.01% of loss. Seven servers with 60,000 particles then have up to about 450 stripes open, counted at both ends.
- **No fault was aimed at the start of a recovery.** The set `recoveries` watches the leader's log, and strikes within 0.1 s of the end of an epoch. At f6b12296 it is called `takes`, and waits for a take.
- **No outage left a server away for over a minute.** The set `absences` does, and also restores 9 of 20 machines. At f6b12296 it has a second fault, which demands that the pool goes on without that server, as only the branch with takes does.

## The campaigns

Each row has the arguments of `tests/faults/full_campaign.py`. Those at faa70f56 need the harness of f6b12296.

| Commit | Arguments | Result |
|---|---|---|
| 8515429b | `--patient one recoveries --seed 8811 --balance adaptive` | Passed, with 47 ends of epochs |
| 8515429b | `--ordinary-network one crashes pauses links cut_off_lab black_out wake_during_a_recovery --seed 8812 --particles 60000` | Passed |
| 4466bf59 | `one absences --servers 20 --labs 5 --seed 8814 --particles 6000` | Passed. The pool waited for the absent server |
| faa70f56 | `--patient one takes --seed 8801 --particles 20000 --balance adaptive` | Passed, with 47 takes |
| faa70f56 | `--ordinary-network one crashes pauses links cut_off_lab black_out wake_during_a_take --seed 8802 --particles 60000` | Passed. Stripes were counted only at the end, after `lose_packets`, when none was open |
| faa70f56 | `--extra several takes kill_worker terminate remove_running_server remove_dead_server --seed 8803` | Passed, with 42 takes |
| faa70f56 | `one absences --servers 20 --labs 5 --seed 8804 --particles 6000` | Passed. With sound disks the pool went on after 66 s. With nine old ones it waited for the absent server |
| faa70f56 | `one rows crashes pauses cut_off_lab black_out wake_during_a_take lose_another_during_a_take --servers 72 --labs 9 --particles 10000 --seed 8805` | Passed, with 57 takes. No fault with a bound cost a gap of over 3 s |

## The simulator

Of the seeds 8200001 to 8202000 at 8515429b, only 8200932 failed, and it does so again when it is repeated: "step 5 of simulated is let go 5.0 s before its promised time ends".
Half a second before, the disks of all three servers had been filled or shrunk. A trace of the holds shows the cause. A server had promised the step until its `UNPINNED` hold expired, and the leader, short of room, then moved that hold to the owed steps at once.
So a reader would get a 503 until the step is recomputed, as with [other owed steps](../bugs/open/owed-steps-come-late.md), and nothing is lost for good. The seed also fails at 69e2e700. [It has since been mended](../bugs/closed/waypoint-was-promised.md).

Of 8100001 to 8102750 at faa70f56, only 8101882 failed: it was killed after 60 s of CPU time.
To see whether it hangs, it was run once with `--cpu-factor 4 --log`. It ended after 72 s and broke no promise.

## The sanitizers

A cold build takes an estimated three hours of CPU time for the address sanitizer, and half of that for the thread sanitizer. Only the latter's program was finished, at faa70f56, and it ran the pool of `tools/test.sh`.

- **The pool stalled** after its second fault, and made 4 steps in 120 s. It then shared four cores with other jobs, at a load of over 300, and servers kept taking each other for silent. Starvation is the likely cause, but no run on free cores proves it.
- **There were eight reports, all of one kind.** One thread copies an exception's text in `error_response`, and another later frees that text in `std::runtime_error::~runtime_error`.
  Queries that share a computation also share its exception, and libstdc++ counts its users where the sanitizer cannot see. So by reading the reports are false. `tools/races.supp` excuses this only for the destructors of `Error` and `HttpError`.
  The list was left as it is, so `make sanitize-thread` can fail for this.

## The scripts of earlier bugs

At faa70f56, 36 of 37 showed no bug. The one that damages files for the scrub could not stage its case, since a file vanished while the script changed it.

The author of the queries ran 31 others on an early state of this release, which is no independent check. Of those, 28 showed no bug, and one could not be staged under the load.
One showed [the open bug of departures](../bugs/open/departures-wait-for-the-inventory.md), and one that yt 4.1 needs the package's reader.
