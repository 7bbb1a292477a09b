# The unfinished redesign

Commit 1fb9f6d put etcd in charge of the consensus, and had work on speed beside that. It failed nine tests, and is kept in the history. Only a few of its fixes were taken.
But it had found bugs that the released code has too. This entry lists them.

## Why it was left

It changed 325 files, and replaced the elections, the log and the way to etcd at once. Five of the simulator's tests and four system tests failed: forced removals never ended,
an alert called a sound step lost, and a second founding never healed. By its own journal, it made 74 commits on 272 machines where the older code had made 103, and the cause was only partly known.
It also narrowed a promise, since its checker excused a 410 for a step that a status had just shown. The present work is on correctness only, so the elections stay as they are, and are mended.

## The bugs that it found

An independent review read the whole of its journal and the parts of its code that do not belong to the new consensus. It found these by reading, and did not reproduce them.

| The bug | What became of it |
|---|---|
| In a pool of even size, exactly half counted as enough, although two halves of one lab could each vouch for the other | Fixed by [another rule](../bugs/closed/old-disks-in-two-labs.md): no restarted server proves anything |
| A promise counted although the configuration that came with it had been refused | [Fixed](../bugs/closed/promise-without-its-commits.md) |
| Answers from successive processes of the same servers could add up to "everyone" | Fixed: such a quorum is asked twice, and the same processes must answer. No test stages the case |
| A candidate takes the newest configuration and, separately, the longest history. That is wrong if faulty hardware or a hostile leader has given one step two digests | **Open** |
| Any certificate of the pool could reach etcd | [Fixed](../bugs/closed/strangers-reach-etcd.md), with the redesign's tunnels |
| The kept steps of a deleted run could be thinned, although its branches shared them | [Fixed](../bugs/closed/deleted-run-thinned.md) |
| The lag of `latest` was added up from the commits' intervals, which leave out the time between epochs | [Fixed](../bugs/closed/latest-lags-after-a-replay.md) |
| Servers count the age of recent steps only in memory, so frequent restarts let the disks fill | [Fixed](../bugs/closed/restarts-keep-recent-steps.md) |
| One disk that is over 60% full ends the 45 s of recent steps for the whole pool | [Fixed](../bugs/closed/one-disk-ends-the-recent-steps.md) |
| Readers are refused when the fullest disks are about 60% full, because the reserve for `latest` is subtracted twice | [Fixed](../bugs/closed/one-disk-ends-the-recent-steps.md) |
| etcd cannot start on a full file system, so if it must start anew while all are full, even `delete` fails | Not a bug of this code, in which a command needs no etcd. `test_a_run_can_be_deleted_when_etcd_must_start_anew_on_full_file_systems` shows that, and also passes on 951aeee |
| A pin on a recent step that was already lost was never confirmed, and the step was never recomputed | [Fixed](../bugs/closed/lost-step-that-a-client-wants.md) |
| After two lost disks a run was recomputed from step 0, although a near step was whole | [Fixed](../bugs/closed/recomputation-holds-the-pool.md) |
| A resumed run waited for a replay's whole turn or a whole stretch of lost steps, and restoring replays shut out clients' replays | [Fixed](../bugs/closed/turns-starve-a-run.md) |
| A server whose link is slow but never stalls is never relieved, so all steps and all restoring go at its pace | **Open** |
| A lab with a slow uplink accuses those to whom it sends, so a sound lab can be relieved in its place | **Open** |
| One of the simulator's planted bugs no longer matched the code, and no seed caught `adopted-on-one-copy` | The first is mended. The second is **open** |

## What is left

- The new consensus, with its tests of the simulated etcd against the real one, and its model for the checker Spin.
- The work on speed: balancing for machines whose speed wanders ([since adopted](balancing-noisy-machines.md)), cheaper indexing, other priorities for queries, and sending records earlier.
- The rules that spare throttled servers from false alarms. They cost epochs, but no data and no answer.
- The checker's excuse for early 410s. The promise stands as it was.
