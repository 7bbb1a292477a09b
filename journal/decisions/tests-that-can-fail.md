# Making the tests of real processes able to fail

Release 0.6 passed all of its tests, and testers then found about a hundred bugs in two hours. Some checks had been loosened, the campaigns accepted any number of 503s, and no pool had run under the thread sanitizer.

## Checks that had been loosened

| Loosened in | What is checked now |
|---|---|
| cd383bf1 | The old test of memory after a change of run is back beside the newer one, and passes |
| fbe27052 | A thinned step must go as early as before. The assertions on the room to recompute are back. That room now comes from the disks' reports, so the paused case reports a quarter of a step less, for the steps that are no longer under way. Without that it fails |
| 2b62ecec | **Not restored.** `AnOwedStepComesBackThoughThePlanHasLostItsRoom` leaves 0.68 steps free, and a replay beside a run needs 1.5. That is [the bug of owed steps without room](../bugs/open/owed-step-never-comes-back.md) |
| 453a8208 | Its bound has since been replaced by one on the steps that are held, and is unchanged |
| 33685eb1 | The campaigns still excuse a step while a series needs it. A new test demands that a pin on such a step expires within the same 200 s |
| ec81bd39 | [An expected failure](../bugs/open/late-release-without-a-number.md) already demands that the pin stays |
| 4a66ec16 | A backup with stuck threads must answer in 0.4 s again, but **only for a slice that it has served before.** Nothing is indexed ahead any more, so the first time takes 0.65 s and needs those threads |
| 340ce414 | The review said that junk in the high words of our own files is refused. It is not: only the low words are compared. A test now shows that the junk changes no particle |
| 7386639e | A lent centre has its bound of 1.9 s again, beside the ratio. The steps before the loan now take 2.35 s, so the demand that they take over 2.4 s stays out |
| 46144777, 57d8a1a2 | The balancer's tests pay the old, higher prices again. Only the crowded pool keeps the cheaper loading with which its tests were written. With both higher prices, one of those gives 1.62 for a bound of 1.6 |

A power cut seldom shows a missing sync. So `test_commits_wait_for_syncs.py` hangs the syncs of slices, or of the metadata, on two servers of three, and demands that the run stands still.

## The campaigns

[The list of promises](../../tests/promises.md#repeating-the-check) describes the new clients, faults and deadlines. Most rules come from the checker of an independent tester (a model), and the faults from a tester of damage (a model).
`test_full_checker.py` forges a breach of each new rule. The rules about snapshots' copies need `--own-snapshots`, since the servers of a local run otherwise share one folder. Gaps beside an operator are still not judged.

All runs used the program of 11d08f55, on a crowded machine.

| Campaign | Result |
|---|---|
| `--patient --series`, and seed 1001 | Both failed at first, by three mistakes in the new harness. Seed 1001 then passed, as did the campaign of `make test` |
| Seed 1002 (rot), `losses --from-file` with both new clients, `several --seed 2`, and `side_by_side.py` | Passed |
| Seed 1003 (stragglers) | All digests and answers were right, but the campaign timed out at its end. A client's first file had earned it a pause of minutes, so `centres` was never asked about a committed step. Clients are now roused after the last fault |
| Seed 1003 again, seed 301, and seed 1004 with overlapping faults | They reached their ends, and kept the rules about order and availability. Their comparison with `evolve` was ended for lack of cores |

`test_longer_round_trip.py` still runs only on request, since it asserts a pace. A unit test guards the same fix.

## The sanitizers

`make sanitize` now builds protobuf and oneTBB with the thread sanitizer, and runs a pool with every kind of client through seven faults.

One such pool reached its end under the thread sanitizer, with six reports of one kind. Requests that wait for the same memo catch one exception, which the last of them frees. Its references are counted inside libstdc++, where the sanitizer cannot see them, so this is no race.
We first suppressed the three functions that read it. A reviewer (a model) objected that this would hide real races there. So `tests/support/shared_exceptions.cpp` now tells the sanitizer just that order.
In a small program, that ends the false report, and a planted race on the exception is still reported.

A second pool went through all seven faults with it, and gave another report. `entries_named` compiles a `std::regex` on a worker thread, and libstdc++ fills the cache of `ctype<char>::narrow` without a lock.
Every thread stores the same byte there, so we expect no harm. The program now fills that cache before any thread starts.

For lack of cores, the upper layers of these builds were compiled by clang without optimisation. `make sanitize` itself has not been run from end to end since this change, and the build for the address sanitizer did not finish, so no pool ran under that.

## Tests that had failed now and then

| Test | Repeats on crowded cores | Cause |
|---|---|---|
| False commits "in turn, with no time to check" | One failure in about 65 | **Found.** The hostile leader began after the longest history, which had commits that other servers lacked. They saw a gap, which rightly proved the forgery, so no advice was needed. It now passes those commits on |
| The guide on a moving run | 12 passed | 900e31a8 mended this refusal for this model. The potential of each of its steps from 100 to 899 is now answered |
| `HedgedWalks.ChangeNoRecordAndNoEnergyInAnyKindOfRun` under the address sanitizer | It is deterministic | **Likely.** One expression drew two random numbers, and GCC takes them in the other order under that build's flags. So the test had another history, in which no helper won. The order is now fixed. With today's code both orders pass, so the failure itself was not repeated |
| A shown step after the loss of a server | 15 passed | No new cause. Its two recorded ones are fixed |
| Forked workers | 30 passed | **Still unproven.** [The guess](../trials/forked-workers-failed-once.md) needs a test that runs off the main thread, and none of 32 trials did. Each child now also asserts that it has its own session, so the old bug no longer needs luck to show |
| The drills' CPU time | Not repeated | See [their entry](../trials/packets-of-a-step.md#the-drills-of-80-simulated-servers) |
