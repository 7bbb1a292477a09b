# Checking the promises again

After the bugs of 951aeee were fixed, an independent tester, who wrote none of the code, repeated the campaigns of [the list of promises](../../tests/promises.md#repeating-the-check).
Every server was a process of its own, and no limit, workload, seed or check was changed. This entry has every campaign that was begun. None was run twice on one commit. Seed 303 was not run for lack of time.

Two campaigns at a time shared six cores of a busy machine, so the times are rough. Seeds 521 and 631 are new, and have the arguments `--extra one restores hangs sectors clocks limits --particles 6000`.

## At 48cfc64

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 301 | One run, further clients and a crowd | 38 | 26,433 | Passed |
| 304 | The same with `--disk 300MB` | 20 | 19,374 | **Failed:** P33 (8 of 1,751), P34 (143 of 1,256) and P38 (70 of 2,341) |
| 212 | Several runs, three substeps | 5 of 30 | 13,338 | **Failed:** lost kept steps were not back within 120 s |
| 521 | Restored machines, hangs, bad sectors, wrong clocks and a lowered limit | 15 | 24,867 | **Failed:** P33 (8 of 1,788). Hangs also cost 7.3 to 7.6 s, which breaks P15 |
| 201 | One run, all ordinary faults | 40 | 18,385 | Passed |
| 213 | Several runs, `--disk 100MB` | 22 of 30 | 23,135 | **Failed:** a lost kept step was not back within 120 s. Also P33 (63 of 1,527) and P34 (18 of 783) |
| 223 | One run, `--disk 100MB` and a crowd | 40 | 14,510 | **Failed:** P33 (52 of 2,048), P34 (175 of 1,428) and P15 (2 of 17) |
| 306 | Several runs, three substeps, further clients and a crowd | 16 of 30 | 42,963 | **Failed:** lost kept steps were not back within 120 s |
| 412 | Hung threads and disks | 7 | 7,930 | **Failed:** P15 (5 of 6), with gaps of 7.3 to 7.4 s |
| 305 | 330,000 particles on three servers | 8 | 6,326 | **Failed:** P33 (1 of 251) and P34 (62 of 161) |
| 302 | Overlapping faults, and long cuts and pauses | 9 | 24,605 | Passed |
| 307 | From a file | 0 | | Ended by the tester after 5 s, to free the cores |

No answer had wrong contents, no server crashed, and no server went back past a commit. A campaign that stalls ends there, so its remaining faults and its final reading were not checked.

## At dbb3e96, with a faulty build

With seed 212, every `resume` died of a segmentation fault, and the campaign stalled after 2 faults. The source was not at fault. One object file had an old layout of a class, whose header had changed while it was built.
So the tester ended the campaigns with seeds 304 and 521, at their 18th and 4th faults, and checked neither record.

## At caa87a2

This commit has fixes for what broke at 48cfc64, apart from the gaps.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 304 | One run, `--disk 300MB`, further clients and a crowd | 20 | 25,254 | **Failed:** P106 (1 of 148). P33, P34 and P38 held |
| 212 | Several runs, three substeps | 30 | 37,997 | Passed |
| 631 | Restored machines, hangs, bad sectors, wrong clocks and a lowered limit | 15 | 25,554 | Passed, but this campaign does not judge gaps. Hangs cost 7.3 to 7.4 s, which breaks P15 |
| 306 | Several runs, three substeps, further clients and a crowd | 16 of 30 | 37,175 | **Failed:** the run did not make eight steps within 120 s |
| 213 | Several runs, `--disk 100MB` | 30 | 30,555 | **Failed:** three kept steps were thinned out. P33 and P34 held |
| 307 | From a file, overlapping faults | 14 | 23,143 | Passed |
| 411 | Restored machines, bad sectors, wrong clocks and a lowered limit | 8 | 12,863 | Passed |

The checkers accept any number of 503s, so they would not notice [a shown step that cannot be recomputed in time](../bugs/closed/shown-step-is-gone.md). A seed fixes the order of the faults, but not how they overlap with the clients.

## What broke, and why

**Named steps on small disks (P33, P34).** These were two known issues: [a step that a status shows is gone](../bugs/closed/shown-step-is-gone.md), and [a named step gets a 429](../bugs/closed/named-step-is-refused.md).
With seed 304 the first 410 came while the fullest disk was 42% full.

**A track ended after `latest` (P38).** While `latest` was step 1591, `/v1/tracks?from=1736` ended with the kept step 1800, and named it. For three more seconds `latest` gave 1591.
This came with [the fix for tracks](../bugs/closed/tracks-denied-a-kept-step.md). The tester first took it for a mistake of the checker, but the system was changed and the checker was not.

**One full disk cost all readers their steps (P33).** With seed 521 the leader was restarted with a `--disk` below what it stored. The pool then refused named steps and pins, although its other disks were under 20% full.
The room for readers was worked out from the fullest disk. A disk that had shrunk was left out of that, but only a leader that had seen its earlier size could know.
On five servers, 39 of 40 named steps got a 429. None did if the limit stayed as it was, or if the server was not the leader.

**Lost steps came back too slowly over a slow link (P13, P65, P66).** With seeds 212 and 213, two disks were lost while one server had a link of 10 Mbit/s. [That link set the pace](../bugs/closed/slow-link-sets-the-pace.md):
with seed 212 a step took 0.3 to 1 s, and 8 kept steps were still lost when the time was up.

**One run's lost steps held back another's (P66, P68).** With seed 213 the main run had lost 111 steps, and got one back every 25 s. Its replays always took both places for restoring.
So a side run's kept step had no replay after 120 s, although a client kept asking for it, and its alert said that it was being recomputed.

**Short replays starved a long one (P65, P66).** Seed 306 had no slow link at the time. One replay had 679 steps to compute, and the shortest replay always had the next turn.
The long one made no step for over 30 s in a row, and had 41 left when the time was up.

**Gaps (P15).** [A hung thread or disk](../bugs/open/gaps-pass-their-bound.md) is a known issue. The two gaps of seed 223, of 15.5 s each, were not caused by the faults to which the checker charges them.
Each was a turn of a replay that restored steps after an earlier loss of two disks. P77 allows such a turn, but P15 makes no exception for it, and so the check was left as it is.

**A pin ran out while its step was restored (P106, P107).** With seed 304 at caa87a2, both copies of a slice were lost just after `with run.pin()` had pinned its step. While the step was being recomputed, a renewal of the pin got a 503 like any query.
The pin ended after its 60 s, and the block raised `StepGone`. A test on five servers showed the same 503. e80783a lets such a pin be renewed, and the campaign was not run again on it.

**A run waited for its lost newest step (P13).** With seed 306 at caa87a2, the main run's newest step was lost just as the operator paused the run. Its replay, of 213 steps, had no turn for 74 s, while other lost steps were restored.
It then computed all 213, although a step only 21 before it had come back meanwhile. The run made no step for about 115 s, for half of which it was paused, and then went on. Nothing was lost. 44edaed gives such a replay the first turn.
On that commit the campaign failed at the same fault, now only because [57 other steps were not back in time](../bugs/open/many-lost-steps-come-back-slowly.md). Its author made that run, on four cores.

**Kept steps were thinned out (perhaps P72).** With seed 213 at caa87a2, the kept steps 48, 80 and 112 were dropped, and an alert had said so a minute before. P64 allows that, but the checker allows no thinning, and it was left as it is.
The thinning began while a lab was left out for 8 s, a working server's disk was nearly full, and readers had steps replayed. So readers may have cost the run those steps, which P72 forbids. The cause was not confirmed.
05f3c0e keeps replays from costing kept steps, and the campaign was not run again on it. The servers that were left out [were a cause too](../bugs/closed/absent-servers-cost-kept-steps.md).

## Seen, but within the promises

With seed 201, about 120 epochs ended because a server had found a damaged copy, for minutes after the damage. Most cost a few milliseconds.
The run also stood still for 15 s several times while a restoring replay had its turn.

## At 04b4eaf

One of the authors ran these two, once each, on four cores. Seed 304 passed, with 20 faults and 19,175 requests. Seed 213 **failed** at its 23rd fault: on disks of 100 MB, no pin was confirmed within 120 s.
No step lacked copies then, and no answer was wrong. [Three causes](../bugs/closed/visitors-keep-pins-out.md) were found later.

## At c900636

A third check was made by another independent tester, in the same way. Two campaigns and one stream of tests shared six cores. Seeds 741 and 742 are new.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 305 | 330,000 particles on three servers | 8 | 8,410 | Passed |
| 223 | One run, `--disk 100MB` and a crowd | 40 | 19,228 | **Failed:** P15 (2 of 17), with gaps of 12.5 and 6.9 s. P33 and P34 held |
| 304 | One run, `--disk 300MB`, further clients and a crowd | 20 | 22,409 | Passed |
| 303 | Several runs, further clients and overlapping faults | 31 | 63,096 | Passed |
| 201 | One run, all ordinary faults | 40 | 17,626 | **Failed:** P15 (1 of 17), with a gap of 15.6 s |
| 301 | One run, further clients and a crowd | 38 | 24,620 | Passed |
| 742 | One run, `--disk 100MB`, a crowd and patient clients | 15 | 7,389 | **Failed:** P15 (1 of 7), with a gap of 7.2 s |
| 302 | Overlapping faults, and long cuts and pauses | 9 | 24,809 | Passed |
| 212 | Several runs, three substeps | 30 | 42,060 | Passed |
| 741 | Restored machines, hangs, bad sectors, wrong clocks and a lowered limit, with patient clients | 15 | 33,700 | Passed. This campaign does not judge gaps |

**Gaps (P15).** Each of these four gaps was a turn of a replay that the pool had begun by itself, and not the fault to which the checker charges it.
With seed 201, 39 epochs of that turn ended because the same server had found a damaged copy.

**Steps that come back late (P34).** The checkers accepted any number of 503s, so the tester added *patient clients*, which ask for a shown step until they get it.
They allow 120 s, as the harness does for any recovery, and count only the time in which the same server answers about `latest`.
In `--patient one losses --rounds 2`, the program of 951aeee fails this check (2 of 28), since it [never restored a lost recent step](../bugs/closed/lost-step-that-a-client-wants.md).
c900636 passes it, but one lost step was refused for 47 s. With seed 742, a step for which the disks had no room came 82 s after it had been shown.
A first form of these clients, which seed 742 had, asked about too few steps: in `--patient one losses` it passed both programs.

**Rows that no campaign covers.** The tester ran 99 tests that those rows name, and 30 old cases. All passed.
In a soak of 20,000 steps with 17 faults, the most memory of any server in each fifth was 72, 77, 77, 78 and 78 MB, and the stores stayed between 51 and 64 MB. The soak's record was not checked.

## At ca0ff07

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 213 | Several runs, `--disk 100MB` | 22 of 30 | 19,553 | **Failed:** the pool hung |
| 307 | From a file, overlapping faults | 14 | 22,956 | Passed |
| 751 | 36 servers in nine labs, with crashes, cuts, old and empty disks and an outage | 8 | 7,701 | Passed |
| 1 | `--patient one losses --rounds 2` | 4 | 2,620 | Passed. The longest refusal was 29 s |
| 412 | Hung threads and disks | 7 | 8,355 | **Failed:** P15 (5 of 6), with gaps of 7.3 s |

Three unit tests for P67, P77 and P114 passed. Ten seeds of the simulator's drill gave no result, since the tester ended them after 200 s on crowded cores.

**The pool hung while it recomputed a lost step (P13, P17).** With seed 213, two disks were lost, and an epoch began to recompute the newest step from the fourth step before it. The operator paused the run 9 s later.
That epoch had not ended after 130 s. Meanwhile 41 lost steps, five replays and a new branch had no turn, and every server was shown as working.

## At de185d7

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 412 | Hung threads and disks | 7 | 6,566 | Passed |
| 761 | A new seed, with the arguments of seed 741 | 15 | 29,716 | **Failed:** P62 (3 of 5) |
| 305 | 330,000 particles on three servers | 8 | 10,097 | Passed |
| 212 | Several runs, three substeps | 30 | 39,543 | Passed |
| 302 | Overlapping faults, and long cuts and pauses | 9 | 27,598 | Passed |

The tester ended seeds 213 and 306 within their first minute, since this commit had no fix for them yet.

**A released pin stayed (P62).** One token had pinned a step three times, and then released it without the pin's number. The answer was 202, and the pin was to stay for its hour.
That came with [the fix for late releases](../bugs/closed/release-held-up-by-the-network.md). The checker and its clients were left as they are.

## At c19cc97

Three campaigns at a time shared five or six cores, here and at the next commit.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 223 | One run, `--disk 100MB` and a crowd | 40 | 19,069 | Passed, with every gap within its bound |
| 213 | Several runs, `--disk 100MB` | 30 | 34,531 | Passed |
| 306 | Several runs, three substeps, further clients and a crowd | 16 of 30 | 45,498 | **Failed:** lost kept steps were not back within 120 s |

With seed 306, about 40 steps were lost, and the last was back after about 126 s. That is [a known issue](../bugs/open/many-lost-steps-come-back-slowly.md). This seed has never reached its end in an independent check.

## At d7826af

At this commit a release without the pin's number ends the pin again.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 761 | The rare faults, with patient clients | 15 | 30,068 | Passed |
| 212 | Several runs, three substeps | 30 | 40,527 | Passed |
| 223 | One run, `--disk 100MB` and a crowd | 40 | 20,978 | Passed, with every gap within its bound |
| 201 | One run, all ordinary faults | 40 | 16,765 | Passed, with every gap within its bound |

## At 1b384b7

A fourth check was made by another independent tester, in the same way. Two campaigns at a time shared five or six cores of a crowded machine. Seeds 871 and 872 are new.
Seed 871 has the arguments `--extra --patient --crowd --disk 300MB one restores hangs sectors clocks limits --particles 6000`. It ended early, so seed 872 ran the same faults without `clocks`.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 301 | One run, further clients and a crowd | 38 | 29,544 | Passed |
| 304 | The same with `--disk 300MB` | 20 | 22,363 | Passed |
| 303 | Several runs, further clients and overlapping faults | 31 | 64,759 | Passed |
| 307 | From a file, overlapping faults | 14 | 23,870 | Passed |
| 213 | Several runs, `--disk 100MB` | 22 of 30 | 21,971 | **Failed:** lost kept steps were not back within 120 s |
| 871 | The rare faults on small disks, with patient clients and a crowd | 5 of 15 | 25,016 | **Failed:** a restarted server was not taken in within 120 s |
| 872 | The same without wrong clocks | 13 | 32,951 | Passed |

No answer was wrong, and no step was lost for good.

**Lost steps came back slowly (P65, P66).** With seed 213, two disks were lost, and 33 kept steps of the main run with them. Each needed a replay of only 16 steps, but three were still lost 174 s later.
The pool opened 211 epochs in that time, and readers had 19 old steps recomputed. Only five kept steps came back in the first 53 s.

**A leader with a wrong date shut out a healthy server (P13, P24).** With seed 871, the leader's clock was a year behind, and a voter was restarted. The two then refused each other's certificates.
The leader's calls reached the voter through a third server for 10 s, and then no longer. The voter answered 503 for the remaining 127 s, with no alert, while the run went on without it. [That is fixed](../bugs/closed/call-dials-a-dead-link.md).

**The old cases.** The tester ran all 103 cases of the first review once, four at a time and partly beside a campaign. None showed its bug: 97 passed, and six gave no result, since they could not stage their case.

| The case | Why it gave no result | What covers it |
|---|---|---|
| [A recomputation holds the pool](../bugs/closed/recomputation-holds-the-pool.md) | It empties two disks of three, and such a pool now waits for `trust-disks` | Its [reviewed form](../changed-tests.md#two-scripts-that-empty-a-majority-of-the-disks) passes at 60beb33. The simulator has `pause-while-recomputing` |
| [Python gives up on a restored step](../bugs/closed/python-gave-up-on-a-restored-step.md) | The same | `test_a_step_that_is_being_restored_is_waited_for` |
| [A second founding blocks the true pool](../bugs/closed/note-of-another-founding.md) | The second pool now waits for `trust-disks`, and gets no leader | Its reviewed form passes at 60beb33. The unit test is `ANoteOfALaterMembershipCountsOnlyInItsOwnPoolAndOnlyAfterAnOutage` |
| [Abandoned uploads fill the disks](../bugs/closed/abandoned-uploads.md) | It kills an upload once the files have grown by 42. That did not happen, probably since each upload now ends the earlier ones | The last tests of `AdmissionTest`, but none with real processes |
| `revoke` never ends after [a far commit](../bugs/open/far-commit-hides-kept-steps.md) | The pool no longer begins to recompute up to such a commit | `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on` |
| A revoked lab fills the disks [through etcd](../bugs/closed/strangers-reach-etcd.md) | The server closes the connection on which the script would send its data | `tests/cluster/test_etcd_ports.py` |

## From 60beb33 to 9f70910

The same tester went on while the fixes landed, with one or two campaigns at a time on four cores. By mistake, three ran at once for four minutes, among them both of 565944c.
Seed 873 is new, and has the arguments `--extra several overlap kill_leader cut_off_lab flap lose_packets return_on_old_disk black_out_with_old_lab remove_running_server repair_over_slow_link`.

| Commit | Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|---|
| 60beb33 | 1 | 72 servers in nine labs | 3 | | Ended by the tester to free the cores. Its record was not checked |
| 60beb33 | 201 | One run, all ordinary faults | 40 | 16,602 | Passed, with every gap within its bound |
| 60beb33 | 212 | Several runs, three substeps | 30 | 28,825 | Passed |
| e4edc18 | 223 | One run, `--disk 100MB` and a crowd | 40 | 19,866 | Passed, with every gap within its bound |
| 565944c | 871 | The rare faults on small disks | 0 of 15 | 4,968 | **Failed:** `run --json` stopped printing |
| 565944c | 213 | Several runs, `--disk 100MB` | 22 of 30 | 22,704 | **Failed:** lost kept steps were not back within 120 s |
| 9da5080 | 871 | The rare faults on small disks | 15 | 30,851 | Passed |
| 9da5080 | 304 | One run, `--disk 300MB`, further clients and a crowd | 20 | 21,954 | Passed |
| 9da5080 | 873 | Several runs, further clients and nine faults | 9 | 19,592 | Passed |
| 9da5080 | 301 | One run, further clients and a crowd | 38 | 27,447 | Passed |
| 9da5080 | 412 | Hung threads and disks | 7 | 6,684 | Passed, with every gap within its bound |
| 9da5080 | 305 | 330,000 particles on three servers | 8 | 8,548 | Passed |
| 9f70910 | 223 | One run, `--disk 100MB` and a crowd | 40 | 17,134 | Passed, with every gap within its bound |

Seed 306 was not run, since its [known issue](../bugs/open/many-lost-steps-come-back-slowly.md) is still open. Seed 213 failed at the same fault as at 1b384b7: of 56 lost kept steps, 23 were still lost after 143 s.

**`run` fell silent (P29).** The harness begins by killing and restarting all servers. At 565944c, `run --json` then printed the steps 5 to 8, and nothing more for 120 s, while the pool went on to step 1232.
It logged no message, and the kernel logged no crash. The harness does not record whether the process had ended or hung. A signal from another program on the shared machine would look the same, but nothing proves that.
The same start was tried 13 more times on that commit, and no other campaign showed it. The cause is not known, and no fix was made, so the pass of this seed at 9da5080 does not settle it.

## At 03e6405 and bd49c2a

A fifth check was made by another independent tester, in the same way. Two campaigns at a time shared five or six cores of a crowded machine, and for five minutes a stream of tests did too.
Seed 941 is new, and has the arguments `--extra --patient --crowd --disk 200MB one clocks sectors restores limits hangs --particles 6000`.

| Commit | Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|---|
| 03e6405 | 213 | Several runs, `--disk 100MB` | 22 of 30 | 20,452 | **Failed:** lost kept steps were not back within 120 s |
| 03e6405 | 306 | Several runs, three substeps, further clients and a crowd | 16 of 30 | 38,365 | **Failed:** the run did not make eight steps within 120 s |
| 03e6405 | 302 | Overlapping faults, and long cuts and pauses | 9 | 24,587 | Passed |
| 03e6405 | 303 | Several runs, further clients and overlapping faults | 31 | 54,152 | Passed |
| 03e6405 | 307 | From a file, overlapping faults | 14 | 22,399 | Passed |
| 03e6405 | 871 | The rare faults on small disks, with patient clients and a crowd | 15 | 27,395 | Passed |
| 03e6405 | 941 | The same on smaller disks | 15 | 27,475 | Passed |
| 03e6405 | 301 | One run, further clients and a crowd | 38 | 30,996 | Passed |
| 03e6405 | 304 | The same with `--disk 300MB` | 20 | 21,957 | Passed |
| bd49c2a | 306 | Several runs, three substeps, further clients and a crowd | 30 | 89,366 | Passed, for the first time in an independent check |
| bd49c2a | 942 | New: `--patient --crowd --disk 100MB one hangs losses overlap restores --particles 6000` | 13 | 16,071 | **Failed:** P15 (1 of 6), by [a hang at a change of run](../bugs/closed/hang-at-a-change-of-run.md) |
| bd49c2a | 943 | New: `--extra --patient several restores sectors clocks hangs` | 14 | 46,722 | **Failed:** P89 (1 of 4,119), by [a command to a server with a wrong clock](../bugs/closed/command-to-a-wrong-clock.md) |

No answer was wrong, and no campaign that reached its end had lost a step. With seed 213, 33 of 55 lost kept steps were still lost after 160 s, which is [a known issue](../bugs/open/many-lost-steps-come-back-slowly.md).

**A branch waited for a short restoration (P13, P66).** With seed 306, the step from which a new branch was to start was lost, and the operator paused the main run until that branch would end.
The replay that was to restore the step needed 3 s, but had no turn for 61 s, since only a run's own newest step came first. 052f2f9 mends that. The last lost step was still being restored 124 s after the loss.

**The guides against the list.** The tester also compared the guides with the list of promises, and staged five cases in which they promised less. Each broke its promise:
[the run's share during a restoration](../bugs/closed/run-crawls-during-a-restoration.md) (P67), [owed steps](../bugs/open/owed-steps-come-late.md) (P34), [invented holds](../bugs/open/revocation-leaves-work-to-do.md) (P100),
a replay that began on the wrong side of a spoiled step (P75), and a revoked server that enrolled again with its valid invitation (P100). An attempt to stage a `remove` that ends with status 2 (P89) did not show that.

## At e808f7b

A sixth check was made by another independent tester, in the same way. Three campaigns at a time shared eight cores of a crowded machine, and for three minutes four did.
Seed 1051 is new, and has the arguments `--extra --patient --disk 300MB several restores sectors clocks hangs limits`. Seed 1052 is new too, and has those of seed 304.

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 212 | Several runs, three substeps | 30 | 44,338 | Passed |
| 301 | One run, further clients and a crowd | 38 | 28,639 | Passed |
| 304 | The same with `--disk 300MB` | 20 | 23,346 | Passed |
| 1051 | Several runs and the rare faults on small disks, with patient clients | 15 | 55,455 | **Failed:** P24 and P89 (1 of 4,197), by [a command to a server with a wrong clock](../bugs/closed/command-to-a-wrong-clock.md) |
| 1052 | As 304, under the address and undefined-behaviour sanitizers | 20 | | No sanitizer reported anything. **Failed:** P62 (1 of 52). The tester showed that the pin had expired, and that its step stayed because it was the checkpoint, for which the checker does not allow |
| 223 | One run, `--disk 100MB` and a crowd | | | Passed, with its gaps within their bounds |

No answer was wrong and no step was lost. Only seed 223 judges gaps. Two fixes to removals, f6488cc and 7276cbd, are newer than this commit.

**A command took effect and was then refused (P24, P89).** With seed 1051, a `pause` was under way when a server's clock was set twenty years ahead. It printed that the run was paused, then got a 401 for the date of its signature, and ended with status 2.
The next attempt succeeded. The cause is that of the known issue, but this case shows that status 2 does not always mean that nothing has changed.

## At 7276cbd

This commit has the code of version 0.5.0. The same tester went on with it. Seeds 213, 306, 305 and 201 passed, the first two after failing in several earlier checks. Seeds 302, 303 and 307 were not run.
Nor was the campaign on 72 servers.
