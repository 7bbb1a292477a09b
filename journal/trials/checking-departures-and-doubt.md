# Checking the promises without etcd, and with committed departures

This is an independent check, made after etcd had been deleted, departures had become a committed state, and steps in doubt had got their marks.
It used a build with little optimisation, on two to four cores of an overloaded machine. No confirmed data was lost, and no answer was wrong. One mark was missing.

## The promises

The campaigns check the five promises of the [guarantees](../../docs/concepts/guarantees.md): N particles, two durable copies, one step to an answer, equal bits, and no progress in a minority.
They also check that kept, pinned and replayed steps stay, and these rows of [the list](../../tests/promises.md): P5, P7, P8, P15, P22, P28, P33 to P41, P45 to P53, P55, P57, P60, P61, P64, P68, P70, P78 to P81, P83, P84, P89, P93 to P96, P103, P104, P106, P107 and P116.
The guides now promise more.

| New promise | Result |
|---|---|
| The pool outlives its leader and all of its voters | Held, in seeds 5002 and 5004 |
| A departure that succeeds leaves every promised copy, also if the leader dies meanwhile | Held, in seeds 5001 to 5003 |
| A running server hands over its files of snapshots, and lost ones are written again | Held, in seeds 5001 and 5003 |
| A departure goes on if its command is interrupted | Not tried with real processes |
| A drain is safe when a newcomer is needed for the majority | It was refused without the newcomer, and succeeded with it. The race with a deposed leader was not staged |
| Every answer, export and record of a step that is not sound is marked | **Broken** by the lines of `run`, and fixed. It held elsewhere |
| A wrong step is exported only with a flag | Held, from a live pool and from a stopped folder |
| A recheck clears or condemns, outlasts its leader, and can be called off | Held |
| A large run has as many pins as the disks allow | Held at a8168950: all of 70 were granted |
| A step that Driftwell chose pauses the run once it is too coarse | Not tried here |

## Every run

| Commit | Run | Result |
|---|---|---|
| 7317f49e | `departures.py --seed 5001 --rounds 3`, first draft | Stopped by hand after one round. Its check of the disks took minutes beside the live pool. It now stops the servers, and checks one pinned step in place of three steps |
| 7317f49e | The same, with that change | Passed: 8 departures, 3,696 requests, 27 held steps and 34 snapshots. No leader happened to be killed, so now one is in every round |
| 28fde073 | `full_campaign.py --extra several remove_running_server remove_dead_server kill_every_voter pause_leader cut_off_leader return_on_old_disk return_on_empty_disk terminate black_out_after_pin --seed 5002 --particles 6000` | Passed: 9 faults and 23,460 requests |
| a8168950 | `departures.py --seed 5003 --rounds 3` | **Failed** by its own rule, as two of 8 departures were refused. Both refusals were true; see below. All else held: 3,692 requests, 29 held steps and 40 snapshots |
| a8168950, with the fix | `full_campaign.py one voters cut_off_voters kill_leader pause_worker return_on_old_disk return_on_empty_disk black_out_with_old_lab --seed 5004 --particles 6000` | Passed: 10 faults and 3,338 requests. The five bounded gaps were 1.24 s at most, and the leader's death cost 0.22 s |
| a8168950 | The simulator's seeds 500001 to 500600, with the stricter referee | All passed. None showed the known issues of seeds 73703 and 68947, so their tests have no new seed |
| a8168950 | `room-again`, `revoked-during-a-replay` and `removal-of-a-draining-leader`, seeds 1 to 10 | The last passed. The first two were cut off after 50 s, with no result. All three passed after the merge with 9cca7d53 |

These trials each ran once at 7317f49e, and passed.

- A recheck of 4,600 steps was called off after 64. The rest stayed marked, also in an export and a record from the stopped folders. A second recheck outlasted the death of all servers, and cleared them.
- The disks filled during a recheck. It waited with an alert, and could be called off. A new one was refused until there was room, and no kept step was lost.
- Under `driftwell run`, one recheck cleared a live run, which ended with the bits of `evolve`. Another found a wrong step. That verdict outlasted a restart on fewer servers.
- Two of five servers were dead, and a third was drained just as one returned: with its disk, with an empty one while the leader was the leaver, and with the run paused.

## What was found

**`run` printed steps that were not sound with no mark.** After a revocation, its lines had no `standing`, and it gave no warning. Its pages of the history carried only the commits. They now carry each one's standing.
`test_run_marks_its_lines_for_as_long_as_the_doubt_lasts` fails at a8168950, and passes now. `steps.jsonl` still has no marks, since a line is written once and a standing changes.

**The new campaign asked too much.** It required every departure to succeed. In seed 5003, three of seven servers were leaving when a fourth was killed or paused, so those that would stay were no majority.
The pool refused one departure and said why, as it must. The campaign now accepts that refusal, and only in a round with such a fault. It has not been run since, and this change has had no independent review.

Three things break no promise, but could be better.

- In that seed, a removal that had been under way for 19 s was called off by a pause of a few seconds. The command repeats its order, which is then judged again. It could wait for the majority.
- A removal in a healthy pool prints "no leader has answered" after 15 s, though the leader is only waiting for recent steps to expire.
- `recheck` on full disks exits with 2, as for bad input, though the lack of room may pass.
