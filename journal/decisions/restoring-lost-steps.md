# Restoring lost steps

A step that was meant to last, and has lost all copies of a slice, is recomputed by a replay that the leader begins itself. The result is stored
again in the original run. [storage.md](../../docs/internals/storage.md#lost-steps) says how this looks to an operator.

## The problem

Only the newest step of the active run was ever recomputed. An independent review of 488c0e0 found five consequences:

- After two of five disks were wiped, the last step of a finished run could not be exported, and its alert was still there three minutes later.
- One lost step ended a run's scheduled snapshots. They stayed at step 82 while the run reached 2,912, with no alert about them.
- A branch from a lost step was accepted and never started, even after a client had had that step replayed.
- A queued upload that lost its copies raised no alert, was not counted, and showed as `advancing`.
- A replay chose a lost step as its start in three of six campaigns, and failed after 60 s. The alert called that step kept, which it was not.

In a trial on many machines, an alert also said that kept step 400 was lost when a healthy lab had only been left out of an epoch.

## Where the recomputed step goes

| Option | Against |
|---|---|
| Leave it in the replay, under a pin that never ends | Every lost step costs a run in the configuration for good. Resuming and repair would each have to learn to look there. |
| Make the run active, and let its recovery recompute everything since a checkpoint | It goes only forward and always up to the newest step, so it cannot bring back a first step, and redoes a whole run for one early step. |
| **Store it again under the original run and step** | The step is on the disks twice for a few seconds. |

The order that copies a branch's first step does this already. Clients' replays still keep their own slices, because the commit of a step that is no
longer held may have been thinned out of the history. A held step always has its commit.

The copy gets a new epoch in its version. Otherwise a step could return from a branch to its parent under its old name but without its last kicks,
and an owner and a backup could start from different bases. What is left of the lost version stays until its disk is tight, like any spare copy.

## One replay for many steps

The first plan was one replay for each step. But a slice keeps its holders for many steps, so two disks take a whole stretch of steps with them, and each
replay costs two inventories and two changes of run. A replay therefore takes along the further lost steps in its direction, unless another start
would reach them sooner. The limits (64 steps, 60 s, 4% of the disks) are judgements, and were not tuned. No client reads from a restoring replay,
so it may number its steps freely, which lets it go backward to step 0.

## When

A replay interrupts the live run, and a server that is absent usually returns with its disk. So only a loss that every member has confirmed is
restored at once. The others wait three minutes, unless a branch, a run, a snapshot or a client needs the step. Asking every member in every inventory
would make each wait for the dead ones. Instead a second poll goes to all members, and only about the lasting steps that the first did not find.

Recent steps are not in the inventory, so a replay that starts from one may find it lost. It then starts again, and this time only from a step
that the inventory covers, or from the newest. With a free choice it could go back and forth between two lost steps for ever.

A run whose upload is lost is shown as `blocked`, and is not failed, since a disk that was only unmounted may be put back. It then starts by itself.

## Snapshots

The snapshots' steps are only pinned briefly, so the inventory does not see them. The writer asks for them instead. It also asks for a replay of a step that
expired before its turn, because a fast run on small disks keeps only about a second of recent steps. It does not after a snapshot has failed for lack of room.

## What went wrong on the way

- The first test of the snapshots passed on the old program too. The run was still the active one and had lost its newest step, so its recovery recomputed
  all the others on the way. The test now lets another run have the pool first.
- A test that killed two holders one after the other sometimes lost nothing: repair had copied the small slices in the 90 ms between the kills.
- Only 6 of 400 simulated storms lost a lasting step, as a storm must leave every run able to go on. Half of the seeds now also empty two disks after
  the storm, and 13 of 200 seeds then lost one.

## Seed 3969

At 488c0e0 this seed failed because two of four replays were not back within 150 s. No step is lost in it. The run had 93 of those seconds and the replays
57. With the limit lifted, all four were back after 277 s. With the limit in place, and the run given only one step between the replays' turns, they were
back after 119 s, and the seed passed. So it fails only because replays take turns with the run.

## The share of the pool

At first a restoring replay got a third of the pool's time, like a client's. In 10,000 seeds at 63e04de, seeds 191 and 5835 then did not have their lost steps back within the
simulator's 150 s. Nothing was stuck: each had about a minute of recomputing to do, and the live run had the other two thirds. Seed 191 passed with the limit lifted.

| Rule | Against |
|---|---|
| A third of the pool, as for clients | That limit is there because clients can ask without end. The work of a restoration is fixed by the loss, so the run loses the same number of steps at any share, and a small share only keeps the steps lost for longer. |
| The run gets one step between the turns | Seed 191 passed. But after a large loss the run would make one step in 15 s, perhaps for hours. |
| **Two thirds of the pool** | While steps are being restored, the run has a third of its pace, where it had two thirds. Its longest pause is still 15 s. |

The share is a judgement, and was not tuned. Clients' replays still get a third, so the cause of seed 3969 remains until runs can advance side by side.
