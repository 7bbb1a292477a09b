# Closed bugs

Each entry says how the bug was found, how it showed, its cause, its fix and its test. Its figures and its names of files are those of its day.
An entry is marked *replaced* if the mechanism that it mended has since been removed. The classes are model-labelled, by each entry's title and cause.

The entries are in `closed/`. [The open bugs](open/README.md) have an index of their own.

[Disk space, pins and kept steps](#disk-space-pins-and-kept-steps) · [Hostile members and revocations](#hostile-members-and-revocations) · [Replays and lost steps](#replays-and-lost-steps) · [Old disks and elections](#old-disks-and-elections) · [Removing servers](#removing-servers) · [Replacing and recovering runs](#replacing-and-recovering-runs) · [Stopped folders and local runs](#stopped-folders-and-local-runs) · [Scheduled snapshots](#scheduled-snapshots) · [Commits and digests](#commits-and-digests) · [Slow and hung servers](#slow-and-hung-servers) · [Queries](#queries) · [The HTTP server](#the-http-server) · [Clients and the page](#clients-and-the-page) · [Keys, tokens and clocks](#keys-tokens-and-clocks) · [Input and output files](#input-and-output-files) · [Physics](#physics) · [Upgrades](#upgrades) · [etcd](#etcd) · [Other bugs](#other-bugs)

## Disk space, pins and kept steps

Many of these mended a forecast of the pool's bytes, which [slots and leases](../decisions/slots-and-leases.md) have replaced.

- [Pins far below their limit nearly stopped the run](closed/pins-cost-their-square.md)
- [`resume` accepted a stopped run whose room had been given away](closed/resume-skips-the-check-of-room.md)
- [A disk quota stopped the pool](closed/quota-stopped-the-pool.md)
- [`submit` accepted more copies than the pool has machines](closed/more-copies-than-machines.md)
- [Interrupted uploads took room for a day, and were not counted](closed/abandoned-uploads.md)
- [Servers that were away for seconds cost kept steps](closed/absent-servers-cost-kept-steps.md)
- [A run that `submit` accepted stood still for good](closed/accepted-run-never-ends.md)
- [The alert about thinning could vanish while its run existed](closed/alert-about-thinning-vanished.md)
- [The epochs stormed when all servers with room were leaving](closed/all-servers-with-room-leave.md)
- [A deleted run could lose kept steps that its branches share](closed/deleted-run-thinned.md)
- [The kept steps of an earlier schedule were thinned without an alert](closed/earlier-kept-steps-thinned-in-silence.md)
- [A store trusted files whose sync had failed](closed/failed-sync-was-ignored.md)
- [A fifth upload ended the first, with a false reason](closed/fifth-upload-ended-the-first.md)
- [The epochs stormed when the last other disk filled while the servers with room were leaving](closed/full-server-keeps-its-slices.md)
- [A long history ended with a step that answered 410](closed/history-ended-with-a-missing-step.md)
- [A hung disk stopped a side run for 7 s](closed/hung-disk-stops-side-runs.md)
- [The end of one pinned block could cost another its replayed step](closed/inner-block-costs-a-replayed-pin.md)
- [The end of one pinned block could cost another its step](closed/inner-block-costs-the-pin.md)
- [With many kept steps, the inventory stalled repair and the status was false](closed/inventory-of-many-steps.md)
- [Kept steps were dropped even if that could not help](closed/kept-steps-dropped-in-vain.md)
- [A run that was brought back listed kept steps that could never be read](closed/kept-steps-without-commits.md)
- [Finished runs made the metadata log too large to rewrite on a full disk](closed/large-log-on-a-full-disk.md)
- [A late release ended a newer pin](closed/late-release-of-a-pin.md)
- [`latest` lagged by 30 s after a replay's turn](closed/latest-lags-after-a-replay.md)
- [`latest` lagged by a minute on small disks](closed/latest-lags-on-small-disks.md)
- [A server that left beside a full disk set off a storm of epochs](closed/leave-beside-a-full-disk.md)
- [A server over its `--disk` could not vote after a long run](closed/lowered-disk-limit-stops-pool.md)
- [A step that an answer had just named could be refused with a 429](closed/named-step-is-refused.md)
- [A nearly full disk stopped checkpoints, and the history grew without bound](closed/no-checkpoints-on-full-disks.md)
- [One full disk cost the whole pool its room for readers](closed/one-disk-ends-the-recent-steps.md)
- [A shown step that lies past a spoiled one can get a 410 within its 30 s](closed/owed-step-past-a-spoiled-one.md)
- [A pin was confirmed with two of its three copies](closed/pin-confirmed-with-two-of-three-copies.md)
- [A pin could not be renewed while its step was being restored](closed/pin-ran-out-during-a-restoration.md)
- [A pin that is renewed after a branch has become the default run needs two releases](closed/pin-renewed-through-a-branch.md)
- [A loop of `with step.pin()` used up the token's pins](closed/pinned-blocks-use-up-the-pins.md)
- [Pins on an idle pool stalled the next run](closed/pins-stall-the-next-run.md)
- [Python lost a pinned step during one long call](closed/python-pin-runs-out.md)
- [A query in Python ended its user's own long pin](closed/python-released-the-users-pin.md)
- [Python's replays used up the token's pins](closed/python-replays-use-up-the-pins.md)
- [The whole pool hung while it recomputed a lost newest step](closed/recomputation-hangs-on-tight-disks.md)
- [A release that a proxy held up could end a newer pin](closed/release-held-up-by-the-network.md)
- [A release through a branch ended the pin on its parent's step](closed/release-through-a-branch.md)
- [`remove` neither ended nor refused beside one full disk](closed/removal-beside-a-full-disk-never-ends.md)
- [`remove` was refused while room was lacking for a moment](closed/removal-refused-for-a-moment.md)
- [Repair can take a crowded disk beyond 85%](closed/repair-can-pass-its-limit.md)
- [Repair filled the disks, so one crash stopped the run](closed/repair-filled-the-disks.md)
- [Repair can stay a few kept steps behind a run for good](closed/repair-trails-a-run.md)
- [A replay beside the run kept tight disks full](closed/replay-fills-tight-disks.md)
- [Frequent restarts kept old steps on the disks](closed/restarts-keep-recent-steps.md)
- [`submit` overstated the room for kept steps on unequal disks](closed/room-stated-for-unequal-disks.md)
- [The room to recompute a shown step went to a longer run, or to a later one](closed/reserved-room-was-given-away.md)
- [On large disks, rot counted as a copy for many hours](closed/scrub-too-slow-for-large-disks.md)
- [A step that a status showed could be gone within seconds](closed/shown-step-is-gone.md)
- [A slow lab was never left out while only runs with a share advanced](closed/slow-lab-stays-under-a-side-run.md)
- [A small disk cost steps their second lab, and the status did not say so](closed/small-disk-lost-the-second-lab.md)
- [Kept steps fill small disks for good](closed/small-disks-stay-full.md)
- [A thread that spun before its epoch's first commit stopped the run for two minutes](closed/spin-before-the-first-commit.md)
- [A thread that spun in a new run's first steps stopped it for two minutes](closed/spin-in-the-first-steps.md)
- [A run that had just been paused or replaced could lose a kept step](closed/stopped-run-thinned.md)
- [A revocation ended confirmed pins in a pool that had very many](closed/too-many-pins.md)
- [Tracks from a kept step got a 404](closed/tracks-denied-a-kept-step.md)
- [The end of a track went backward](closed/tracks-went-backward.md)
- [Visitors could keep a pin out for minutes](closed/visitors-keep-pins-out.md)
- [A kept step that a status had listed got a 410](closed/waiting-run-thinned.md)
- [Uploads and kept steps could go before the run had waited for room](closed/room-was-made-before-the-run-had-waited.md)

## Hostile members and revocations

- [A second revocation marked a sound run, if the first had been undone](closed/revocation-after-an-undo-marked-a-sound-run.md)
- [Snapshots that were due of false steps kept `revoke` from mending a run](closed/due-snapshots-block-a-mend.md)
- [A hostile leader's holds on single steps stayed until their run was deleted](closed/invented-holds-outlast-a-revocation.md)
- [A hostile leader could leave the pool's clock just short of its overflow](closed/clock-near-its-overflow.md)
- [Planted answers outlasted a revocation](closed/answers-outlast-a-revocation.md)
- [A late append ends its epoch if a poll has brought its configuration first](closed/append-overtaken-by-a-poll.md)
- [A barred server computed side runs, and their steps had no mark](closed/barred-server-computes-side-runs.md)
- [A barred server got work again when sound servers left](closed/barred-server-works-again.md)
- [A branch from an unconfirmed step 0 passed for sound](closed/branch-from-step-0-passed-for-confirmed.md)
- [The cluster configuration grew with each deleted run](closed/deletions-fill-the-configuration.md)
- [A dispute was dropped when one of its servers had gone](closed/dispute-ends-with-its-servers.md)
- [The mark of doubt did not follow a snapshot into a new run](closed/doubt-did-not-follow-a-file.md)
- [A server that had dropped its history lent its rank to a false one](closed/emptied-history-kept-its-rank.md)
- [An expired invitation could still enrol a server](closed/expired-invitation-enrols.md)
- [A hostile member could make every other server exit](closed/false-namesake.md)
- [A faulty server ended every epoch, and was never named](closed/faulty-server-ends-every-epoch.md)
- [A revoked lab's steps were not marked if another lab had since used its server's name](closed/former-lab-is-forgotten.md)
- [A server that knew steps which `trust-disks` had given up was never taken back](closed/given-up-steps-keep-a-server-out.md)
- [`revoke` could not restore a pin on a step of a deleted parent](closed/inherited-pin-not-restored.md)
- [Invented bars on future servers outlasted a revocation](closed/invented-bars.md)
- [Invented pins lasted a day after a revocation, and a false report of skipped snapshots for good](closed/invented-pins-and-reports.md)
- [Invented slices made a step unreadable for good](closed/invented-slices-hide-a-step.md)
- [The pool went on committing forces that it knew to be wrong](closed/known-wrong-forces-go-on.md)
- [A model that had only its step 0 at a revocation got no mark](closed/lone-step-0-had-no-mark.md)
- [A member could delete a run with a replacement](closed/member-deletes-a-run.md)
- [Mending a paused run dropped true steps whose commits had been thinned out](closed/mending-drops-thinned-true-steps.md)
- [An honest server stayed on probation after an attack](closed/probation-never-ends.md)
- [One forged promise made the leaders depose themselves in turn](closed/promise-at-the-ceiling.md)
- [A server that refused the pool's configuration won an election](closed/promise-without-its-commits.md)
- [`recheck` called a wrong branch sound](closed/recheck-calls-a-wrong-branch-sound.md)
- [A recheck could condemn a true run](closed/recheck-condemns-a-true-run.md)
- [A revoked server came back under a new name with its old references](closed/references-under-a-new-name.md)
- [`remove` lost the checkpoints that a revocation holds](closed/removal-loses-trusted-checkpoints.md)
- [A revocation dropped kept steps of an earlier schedule](closed/revocation-drops-kept-steps.md)
- [A revocation held a step that had long been deleted](closed/revocation-held-a-deleted-step.md)
- [After a revocation, a step that was thinned out is reported as lost](closed/revocation-lists-a-thinned-step.md)
- [A revocation promised a checkpoint that the stores had given up](closed/revocation-promised-a-checkpoint-that-was-gone.md)
- [A branch that waited for its turn kept `revoke` from comparing histories](closed/revoke-and-a-waiting-branch.md)
- [`revoke` accused an honest server that had thinned its history at another moment](closed/revoke-accused-an-honest-server.md)
- [`revoke` gave a replaced run's pins to its replacement](closed/revoke-pins-a-replacement.md)
- [Revoking a guest that had gone left its invitation in force](closed/revoked-guest-enrolled-again.md)
- [One faulty server got sound ones barred](closed/sound-servers-are-barred.md)
- [Steps that a faulty machine had computed as a guest escaped the doubt](closed/steps-of-a-former-guest-escaped-doubt.md)
- [A submitter reused a deleted run's ID, and destroyed its snapshots](closed/submitter-reused-a-deleted-runs-id.md)
- [A repeated seed gave a submitter's new run the answers of its deleted one](closed/repeated-seed-reused-an-id.md) (replaced: [IDs follow from the count of runs](../decisions/ids-that-never-recur.md))
- [A second revocation of the same member marked sound steps](closed/second-revocation-marked-sound-steps.md)
- [A submitter took over the name of the operator's run](closed/submitter-took-over-a-name.md)
- [A submitter's recent steps filled the disks, and the main run waited](closed/submitters-log-filled-the-disks.md)
- [Submitters' runs raised alerts](closed/submitters-runs-raised-alerts.md)
- [A member could make a peer hold 2 GiB on each lane of each link](closed/unfinished-packets-take-memory.md)
- [An upload took 65 times its size in memory](closed/upload-took-any-memory.md)
- [In a pool of up to three labs, a plain invitation could give one lab half of the votes](closed/votes-in-a-small-pool.md)
- [In a pool with thousands of runs, a revocation left some without their mark](closed/revocation-left-runs-unmarked.md)
- [In a pool with thousands of runs, a revocation silenced one leader after another](closed/revocation-silenced-each-leader.md)
- [A key that a revoked lab had vouched for kept the lead](closed/vouching-outlasts-a-revocation.md)

## Replays and lost steps

- [A replay that could not fit blocked all others](closed/large-replay-blocked-all-others.md)
- [A run stood still while other lost steps were restored before its own](closed/awaited-restoration-has-no-turn.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [A branch of a deleted branch at the same step was never restored](closed/branch-of-a-deleted-branch-stayed-lost.md)
- [A branch waited a minute for a restoration of twenty steps](closed/branch-waits-behind-other-restorations.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [Researchers' commands kept the run waiting for minutes](closed/commands-keep-the-run-waiting.md)
- [A thread that hangs while the pool changes runs cost 7 s](closed/hang-at-a-change-of-run.md)
- [Short restorations held back a long one](closed/long-restoration-starves.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [Replays that nobody had asked for stopped the run for 15 s](closed/long-turns-of-restoring-replays.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [Short replays held back a longer one for a minute](closed/longer-replay-starves.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [A lost step that a client wanted was never recomputed](closed/lost-step-that-a-client-wants.md)
- [A lost step comes back slowly if only one step fits into a turn](closed/one-step-a-turn.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [An outage of over an hour made every replay under way fail](closed/outage-fails-replays.md)
- [Restoring replays computed the same stretch several times](closed/overlapping-restorations.md)
- [A lost step that a client was reading waited behind all other lost steps](closed/read-step-waits-behind-others.md)
- [The pool recomputed from step 0, and `pause` could not free it](closed/recomputation-holds-the-pool.md)
- [A replayed step was gone the moment that it was released](closed/released-replay-is-gone-at-once.md)
- [One token's released replays kept all other tokens out](closed/released-replays-kept-others-out.md)
- [A pause of three servers made a client's replay fail](closed/replay-failed-for-absent-servers.md)
- [A replay failed at a spoiled step, though the step could be reached from the other side](closed/replay-past-a-spoiled-step.md)
- [A pinned replayed step had two copies in a run that asked for three](closed/replayed-step-has-two-copies.md)
- [`export` called a replayed and pinned step "no longer kept"](closed/replayed-step-of-a-stopped-folder.md)
- [A token that read its replayed steps again kept all others from replaying](closed/reread-replays-keep-others-out.md)
- [A restoring replay computed the same stretch as its run](closed/restoration-repeats-its-runs-recovery.md)
- [The run gets far less than a third of the pool while lost steps are restored](closed/run-crawls-during-a-restoration.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [A short turn of slow steps paused the run for too long](closed/short-turns-with-slow-steps.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))
- [Replays, restorations and pauses took turns so that a run stood still](closed/turns-starve-a-run.md) (replaced: [runs no longer take turns](../decisions/runs-side-by-side.md))

## Old disks and elections

- [`trust-disks` succeeded in a healthy pool](closed/trust-disks-succeeded-in-a-healthy-pool.md)
- [A step was shown while its commit was on one machine only](closed/commit-on-one-machine.md)
- [One crash during a wave of joins stopped the pool](closed/crash-during-a-wave-of-joins.md)
- [One damaged invitation kept the whole pool down](closed/damaged-invitation-kept-the-pool-down.md)
- [A deposed leader could hide that a majority had lost its disks](closed/deposed-leader-hid-an-empty-majority.md)
- [A deposed leader could go on with a server on an old disk](closed/deposed-leader-with-a-newcomer.md)
- [A dropped guest with an expired invitation neither returned nor ended](closed/dropped-guest-never-ended.md)
- [A majority on empty disks took the pool back in silence](closed/empty-majority-goes-back.md)
- [A guest that had gone held up every restart](closed/guest-held-up-every-restart.md)
- [A lab that was slow to start was left out, and could not help to make a quorum](closed/lab-left-out-at-the-start.md)
- [A metadata log of over 2 GiB was replaced by an empty one](closed/metadata-log-written-as-empty.md)
- [A misplaced page in the metadata log passed as sound](closed/misplaced-page-in-the-metadata-log.md)
- [A second server with the same name and address stayed if it joined quickly](closed/namesake-joined-before-its-check.md)
- [A returning server stayed out for as long as a suite of short runs lasted](closed/no-rejoining-during-a-suite.md)
- [A note from a second founding stopped the true pool](closed/note-of-another-founding.md)
- [Old disks in two labs took the pool back](closed/old-disks-in-two-labs.md)
- [A rightful member exited on the word of a server that was out of date](closed/outdated-refusal-ends-a-server.md)
- [A hung server and its restored copy could fork the pool](closed/restored-copy-forks-the-pool.md)
- [Restored founders formed a second pool](closed/restored-founders-fork.md)
- [A revocation made a server with an old membership lead a pool of its own](closed/revocation-forks-the-pool.md)
- [A revoked majority went on as a pool of its own](closed/revoked-majority-goes-on.md)
- [A revoked majority left no note of its going, so the next outage needed `trust-disks`](closed/revoked-seed-blocks-a-restart.md)
- [After the forced revocation of a majority, the pool did not restart by itself](closed/revoked-seeds-block-a-restart.md)
- [Rot in the metadata log was found only at the next start](closed/rot-in-the-metadata-log.md)
- [A second founding made every true member exit](closed/second-founding-ended-true-members.md)
- [A server that had missed some enrolments could not come back](closed/server-that-missed-enrolments.md)
- [A server with an old configuration kept the pool from electing a leader](closed/stale-relay-drops-answers.md)
- [`trust-disks` was confirmed, and did nothing](closed/trust-disks-ignored.md)
- [`trust-disks` was refused just after the pool had asked for it](closed/trust-disks-refused-too-early.md)
- [`trust-disks` failed if the seeds had empty disks](closed/trust-disks-through-an-empty-seed.md)
- [A server that was absent at `trust-disks` undid what came after it](closed/trust-disks-undone.md)
- [Two live servers with one name stopped the run](closed/two-servers-with-one-name.md)
- [A server that had waited for its lab's votes never joined](closed/waiting-newcomer-never-joined.md)
- [The restored server could exit in place of the old one that woke](closed/wrong-namesake-exits.md)

## Removing servers

- [`leave --dir` left only one copy of old steps and snapshots behind](closed/local-leave-made-one-copy.md)
- [A removed server that was still in the tree crashed the leader](closed/released-server-crashed-the-leader.md)
- [Removing all seeds at once cut the operator off](closed/all-seeds-removed-at-once.md)
- [No branch or replay began while the only server of the second machine was leaving](closed/branch-waits-for-a-leaving-server.md)
- [A deletion prevented the rewriting of a snapshot on which a removal had counted](closed/deletion-undid-what-a-removal-counted-on.md)
- [`delete` did not notice a skipped snapshot after a thousand others](closed/deletion-missed-the-thousand-and-first-skip.md)
- [`delete` went ahead when a lost snapshot had not been written again after all](closed/deletion-after-a-vain-mending.md)
- [No alert came when a deleted run's snapshot lost both copies of a file](closed/deleted-runs-loss-raised-no-alert.md)
- [During a removal, new epochs voided all inventories](closed/epochs-void-inventories.md)
- [`leave` succeeded, and a server with a fast clock stayed](closed/fast-server-declined-to-leave.md)
- [`remove --force` was refused for lack of a majority while all servers were up](closed/forced-removal-behind-a-relief.md)
- [`remove --force` with a mistyped name succeeded in silence](closed/forced-removal-of-a-typo-was-silent.md)
- [`revoke` and `remove --force` waited for a recomputation](closed/forced-removal-waits.md)
- [While guests worked, a dead server could not be removed](closed/guests-blocked-a-removal.md)
- [A second removal during the leader's handover stopped the run](closed/handover-stops-the-run.md)
- [`leave` succeeded, but its server stayed](closed/leave-confirmed-but-the-server-stayed.md)
- [`leave NAME` succeeded without leaving the promised copies](closed/leave-without-the-copies.md)
- [`leave` at the leaving server's own URL reported a failure](closed/leave-through-the-leaver.md)
- [A new leader gave slices to a server whose removal it was finishing](closed/new-leader-gives-slices-to-a-removed-server.md) (replaced: [departures are committed](../decisions/committed-departures.md))
- [A researcher's pin blocked `remove` for as long as it lasted](closed/pin-blocked-every-removal.md)
- [A recent step was gone after several removals](closed/recent-step-gone-after-removals.md)
- [A refused `leave` or `remove` could end with status 0](closed/refused-departure-was-confirmed.md)
- [`remove` succeeded although the server was still a member](closed/removal-confirmed-too-early.md)
- [A removal failed over a stall of seconds, and blamed a leader that was there](closed/removal-failed-over-a-short-stall.md)
- [A barred server that was removed came back unbarred](closed/removal-lifts-a-bar.md)
- [The removal of the leader began again under its successor](closed/removal-of-the-leader-begins-again.md) (replaced: [departures are committed](../decisions/committed-departures.md))
- [A removal gave up second copies while only one machine was present](closed/removal-with-one-machine-present.md)
- [A removal began again when the leader was removed with it](closed/removals-begin-again.md) (replaced: [departures are committed](../decisions/committed-departures.md))
- [A slow removal made the leader refuse all commands](closed/removals-crowd-out-commands.md)
- [`remove` can refuse a dead server for a snapshot that it does not have](closed/remove-doubts-without-need.md)
- [`remove` guessed which snapshots a dead server had](closed/remove-guessed-what-a-dead-server-had.md)
- [The removal of a leader begins again if its successor gives it a copy](closed/removed-leader-gets-a-copy.md)
- [A removed server came back by itself](closed/removed-server-returns.md)
- [A repeated `leave --dir` skipped the handover, and reported a success](closed/repeated-leave-skipped-the-handover.md)
- [A server that restarted during its removal neither ended nor rejoined](closed/restart-during-a-removal.md)
- [A retried `leave` also ended the restarted server](closed/retried-leave-stopped-a-restarted-server.md)
- [The pool knew that some server computed wrongly, and doubted nothing](closed/spoiled-step-leaves-no-doubt.md)
- [An old `remove` sent away a server that had joined again](closed/stale-removal.md)
- [A submitter's throttled run held up `leave`](closed/throttled-run-holds-up-departures.md)
- [Two removals at once left a pool on one machine](closed/two-removals-excuse-each-other.md)
- [Removing two silent servers could take a step that had just been shown](closed/two-removals-took-a-recent-step.md)
- [Uploads went to a server that was being removed](closed/uploads-hold-up-a-removal.md)
- [After a revocation, the keepers of a replaced run's series could not leave](closed/voided-rows-held-up-departures.md)

## Replacing and recovering runs

- [A replacement that never took place deleted an older run for good](closed/withdrawn-replacement-deleted-an-older-run.md)
- [The steps of a run that was brought back were taken for lost ones](closed/let-go-steps-were-called-lost.md)
- [`run --dir --run ID` brought a replaced run back over a third run's name](closed/local-recovery-took-a-name.md)
- [A branch with another time step ended at another time than its parent](closed/branch-missed-its-parents-end.md)
- [A branch got its grandparent's physics](closed/branch-got-its-grandparents-physics.md)
- [While `delete` waited for a replacement's snapshots, the old run was replaced](closed/delete-let-the-old-run-be-replaced.md)
- [Deleting a side run could end the epoch of all runs](closed/deleted-side-run-ended-the-epoch.md)
- [The program's own advice for keeping a replaced run deleted it](closed/keeping-a-replaced-run-deleted-it.md)
- [A replacement with a mistake in its flags deleted a recoverable run](closed/mistaken-replacement-deletes-a-run.md)
- [A replaced run that was brought back showed no doubt](closed/recovered-run-is-not-in-doubt.md)
- [A run that was brought back lost the kept steps of its earlier schedules](closed/recovered-run-loses-earlier-kept-steps.md)
- [A run that was brought back took the name of another](closed/recovered-run-took-a-name.md)
- [A run that was brought back got at most 1,000 kept steps, and no alert](closed/recovered-run-was-thinned.md)
- [A replacement with a bad input deleted a recoverable run](closed/refused-replacement-deletes-a-run.md)
- [A replacement that was refused for room deleted a recoverable run](closed/replacement-without-room-deletes-a-run.md)
- [A retried command was carried out twice, and undid later ones](closed/retried-command-acted-twice.md)
- [A retried `pardon` lifted a newer bar](closed/retried-pardon-lifted-a-newer-bar.md)
- [A run that was brought back during an upload was deleted when the upload ended](closed/upload-deletes-a-run-that-is-back.md)
- [A replacement that waited for snapshots was forgotten when its new run was replaced](closed/waiting-replacement-was-forgotten.md)

## Stopped folders and local runs

- [After a local resume, revoking a former server marked no step](closed/local-resume-forgot-its-former-servers.md)
- [`accept-loss` did not let older folders go on](closed/accept-loss-did-not-suffice.md)
- [A command for the copy of a run's folder reached the original](closed/command-for-a-copy.md)
- [Resuming an incomplete copy of a run's folder emptied the original](closed/copy-emptied-the-original.md)
- [An export from too few sound folders gave an old step as the newest](closed/export-from-few-folders-gave-an-old-step.md)
- [A killed resume on more servers left a run that refused to resume](closed/interrupted-growth-refused-to-resume.md)
- [`run --dir` accepted a last step before the first step of a branch](closed/last-step-before-a-branch.md)
- [Resuming a copy made of links changed the original](closed/linked-copy-changed-the-original.md)
- [A live run's folder was taken for a stopped one while its servers restarted](closed/live-folder-was-called-stopped.md)
- [`run`, `doctor` and `server` deleted the owner's files](closed/owners-files-deleted.md)
- [A plain resume restarted the operator's ended run](closed/plain-resume-restarted-an-ended-run.md)
- [Resuming a folder dropped the checkpoints that `revoke` held](closed/resume-drops-held-checkpoints.md)
- [The resume that `run` advises erased a last step](closed/resume-erased-the-last-step.md)
- [A resume forgot a revocation that was in force](closed/resume-forgets-a-revocation.md)
- [A resume from the wrong folders dropped a run in silence](closed/resume-from-a-stale-minority.md)
- [A short resume with other labs left kept slices in one lab](closed/resume-left-slices-in-one-lab.md)
- [Resuming a folder lifted every bar](closed/resume-lifts-a-bar.md)
- [A folder of another pool replaced a stopped run](closed/resume-takes-a-foreign-folder.md)
- [A resume on fewer servers left another run with too few copies](closed/resume-took-another-runs-copies.md)
- [A run that `driftwell run` had resumed was deleted by its replacement](closed/resumed-run-was-replaced.md)
- [A run's folder did not resume after a revocation](closed/revoked-folder-never-resumes.md)
- [`run --run ID` did not bring back a replaced run beside another](closed/run-did-not-bring-back-beside-another.md)
- [`run --dir` brought a run back, and ended before any of its steps was stored](closed/run-ends-before-its-steps-are-back.md)
- [`run --ic` erased a working pool when a server exited](closed/run-erases-a-working-pool.md)
- [A folder with many kept steps took minutes to resume](closed/slow-resume.md)
- [`run --stay` was refused if only submitters' runs remained](closed/stay-refused-with-only-submitters-runs.md)
- [Starting a stopped pool to call off a replacement carried it out](closed/stay-set-off-a-replacement.md)
- [`run --dir --stay` refused to start a pool with two paused runs](closed/stay-with-two-paused-runs.md)
- [A submitted run went back in silence after a restore](closed/submitted-run-went-back-in-silence.md)
- [A resume on fewer servers deleted folders that it could not read](closed/unread-surplus-folder-deleted.md)

## Scheduled snapshots

- [An idle pool whose leader kept restarting never copied an absent server's snapshots](closed/idle-leader-forgot-an-absence.md)
- [A kill during a repair made a later loss pass for a taking away](closed/kill-in-a-repair-hid-a-loss.md)
- [Two labs on one machine counted as two copies of a snapshot](closed/two-labs-on-one-machine-were-two-copies.md)
- [A removal went by an old verdict, and took the last copies of snapshots](closed/removal-trusted-an-old-verdict.md)
- [The snapshots of many runs made `leave --dir` fail, and held up the live run's](closed/many-runs-held-up-a-handover.md)
- [Changes of the leader could put off the repair of a dead server's snapshots for ever](closed/new-leaders-put-off-copies-of-snapshots.md)
- [The status called a repair finished while snapshots had one copy](closed/status-hid-files-with-one-copy.md)
- [Snapshots of replaced and deleted runs were lost with no alert](closed/snapshots-were-lost-in-silence.md)
- [After snapshots were taken away, removing a dead server could need `--force`, and new disks brought them back](closed/taken-snapshots-came-back.md)
- [Files of an abandoned writing stayed beside a snapshot](closed/left-over-snapshot-blocked-a-removal.md)
- [A snapshot was given up while only an absent server had its digest](closed/snapshot-skipped-for-an-absent-digest.md)
- [A snapshot that release 0.7 wrote during a doubt kept its mark after a recheck](closed/mark-of-0-7-outlasted-a-recheck.md)
- [While a server was away, lost copies of other servers' snapshots were not made again](closed/absent-server-held-up-others-copies.md)
- [A snapshot's file got a final 404 while its holders were away](closed/absent-snapshot-got-a-404.md)
- [A snapshot kept its mark of doubt after a recheck had settled that](closed/settled-doubt-stayed-in-snapshots.md)
- [A branch did not notice that it had lost a snapshot](closed/branch-inherits-the-start-of-a-period.md)
- [A changed schedule was applied to the past in three more places](closed/changed-schedules-and-the-past.md)
- [Snapshots in labs behind firewalls could not be fetched](closed/closed-labs-kept-their-snapshots.md)
- [A file with a lost or damaged receipt counted as a copy](closed/damaged-receipt-counted-as-a-copy.md)
- [A damaged file of a snapshot was listed as whole, and served](closed/damaged-snapshot-served.md)
- [`delete` dropped the snapshots that were still due](closed/delete-dropped-due-snapshots.md)
- [The snapshots of a submitter's deleted runs counted as nothing](closed/deleted-runs-snapshots-were-free.md)
- [The snapshots of a deleted run were lost in ordinary upkeep](closed/deleted-runs-snapshots-were-lost.md)
- [`delete` ended a local pool, and deleted nothing](closed/deletion-ended-a-local-pool.md)
- [`delete` said nothing of the snapshots that were skipped while it waited](closed/deletion-ignored-skipped-snapshots.md)
- [`delete` failed if the run was replaced while it waited](closed/deletion-lost-to-a-replacement.md)
- [A download could mix files of two writings of one snapshot](closed/download-mixed-two-writings.md)
- [A lost snapshot of an earlier period was not missed](closed/earlier-periods-snapshots-were-not-missed.md)
- [A failed rename destroyed both the old and the new split snapshot](closed/failed-rename-destroyed-a-split-snapshot.md)
- [`driftwell_disk_free_bytes` counted snapshots as free](closed/free-space-metric-ignored-snapshots.md)
- [A guest's old files counted as copies of snapshots](closed/guests-old-files-counted-as-copies.md)
- [One hung server stopped all snapshots for 5 s a run](closed/hung-server-stopped-snapshots.md)
- [A hung `--snapshot-dir` blocked HDF5 answers, and held up the snapshots](closed/hung-snapshot-folder-blocked-answers.md)
- [`leave` made no second copies of snapshots](closed/leave-made-no-second-copies-of-snapshots.md)
- [A resumed `cp -al` copy overwrote the original's receipts of snapshots](closed/linked-copy-spoiled-receipts.md)
- [A new leader gives the snapshots of absent servers a third copy](closed/new-leader-makes-third-copies.md)
- [Another `--snapshot-every` dropped the snapshots that were still due](closed/new-period-dropped-due-snapshots.md)
- [A new period of snapshots was applied to the past](closed/new-snapshot-period-rewrote-the-past.md)
- [An old snapshot file with a damaged header was served while other servers were down](closed/old-header-with-no-witness.md)
- [During an upgrade, servers of 0.6 were removed with the snapshots of deleted runs](closed/old-servers-were-removed-with-deleted-runs-snapshots.md)
- [Damage to a snapshot of an older version went unnoticed](closed/old-snapshots-are-taken-on-trust.md)
- [The overdue snapshots of a fast run never caught up](closed/overdue-snapshots-never-caught-up.md)
- [A branch's list of snapshots did not wait for that of the parting step](closed/parting-snapshot-not-pending.md) (replaced: [a branch has its first step](closed/branch-listed-its-parents-snapshot.md))
- [A deleted parent's snapshot of the parting step was not looked after](closed/parting-snapshot-was-forgotten.md) (replaced: [a branch has its first step](closed/branch-listed-its-parents-snapshot.md))
- [A branch listed its parent's file as the snapshot of its first step](closed/branch-listed-its-parents-snapshot.md)
- [`delete` dropped a deleted parent's backlog and unnoticed losses, and `revoke` called an archived snapshot lost](../decisions/owed-snapshots.md)
- [Snapshots that were taken away are written again once their servers are removed](closed/removal-forgets-archived-snapshots.md)
- [The removal of a server that was down took the last sound copy of a snapshot](closed/removal-took-the-last-sound-copy-of-a-snapshot.md)
- [Repeating `run` after skipped snapshots gave status 0](closed/repeated-run-hid-skipped-snapshots.md)
- [A replacement goes ahead after snapshots have been skipped](closed/replacement-ignores-skipped-snapshots.md)
- [A snapshot that was written again was listed before it had its copies](closed/rewritten-snapshot-had-one-copy.md)
- [`run` ended with status 0 and no word when its snapshots were skipped](closed/run-hid-skipped-snapshots.md)
- [While any server was down, a lost file of a snapshot was not noticed](closed/silent-server-excused-a-lost-file.md)
- [One skipped snapshot hid the loss of earlier ones](closed/skipped-snapshot-hid-earlier-losses.md)
- [The name of a run's folder of snapshots was not synced](closed/snapshot-folder-was-not-synced.md)
- [A snapshot that lost all of its files was not written again](closed/snapshot-lost-whole.md)
- [A snapshot that needed a replay was skipped or held up for no good reason](closed/snapshot-replays-were-refused.md)
- [A snapshot was skipped, and a replay failed, while their only source was being restored](closed/snapshot-skipped-during-a-restoration.md)
- [A submitter's run was refused for headers that its snapshots never have](closed/snapshots-counted-types-that-a-model-lacks.md)
- [Snapshots held each other up](closed/snapshots-held-each-other-up.md)
- [Snapshots kept a single copy in silence when other labs were full](closed/snapshots-kept-one-copy-in-silence.md)
- [Removing one server spoiled every scheduled snapshot](closed/snapshots-lost-with-a-server.md)
- [Snapshots were skipped although some servers had room](closed/snapshots-skipped-with-room-left.md)
- [Rot in a snapshot's file was found only after a day](closed/snapshots-were-not-scrubbed.md)
- [After a crash during a copy, new snapshots can have one copy for a minute](closed/sound-heir-rests.md)
- [A receipt without its file ended the repair of a snapshot](closed/stray-receipt-ended-snapshot-repair.md)
- [A submitter's tiny snapshots took forty times its `--disk`](closed/tiny-snapshots-passed-a-submitters-disk.md)
- [A write-protected snapshot could not be downloaded](closed/write-protected-snapshot.md)
- [One dead disk and a plain `delete` lost a snapshot](closed/writer-died-before-its-file-was-copied.md)

## Commits and digests

- [No sum covered a record between its making and its writing](closed/no-sum-covered-a-record.md)
- [A server that lacked many commits could stand for election for ever, and never fetch them](closed/candidate-never-fetches-its-commits.md)
- [A resume on fewer servers deleted the only copies of old digests](closed/digests-lost-with-surplus-folders.md)
- [A power cut could lose digests](closed/digests-not-synced.md)
- [Old digests could be lost for good](closed/digests-were-lost-for-good.md)
- [A drain and a removal together could lose old digests](closed/drain-took-the-digests.md)
- [A submitter's own client could upload duplicate IDs](closed/duplicate-ids-across-slices.md)
- [A bit that flipped in a migrant was committed](closed/flipped-bit-in-a-migrant.md)
- [One flipped bit in an owner's memory committed steps that no disk could rebuild](closed/flipped-bit-lost-committed-steps.md)
- [One flipped bit in a mass froze the pool in silence](closed/flipped-mass-froze-the-pool.md)
- [Spoiled commits could stay in a returning server's history](closed/long-tail-not-compared.md)
- [A longer history could replace a step that had been shown](closed/longer-history-with-another-digest.md)
- [A server that lacked many commits never caught up over a slow link](closed/many-commits-in-one-append.md)
- [Nothing bounded the histories of finished runs](closed/metadata-log-has-no-bound.md)
- [A needed server that was far behind got all its commits in one message](closed/needed-server-gets-all-commits-at-once.md)
- [A returning server waited for commits that were not coming](closed/piece-awaited-in-vain.md)
- [Moving a pool to new servers lost old digests](closed/removal-took-the-digests.md)
- [A power cut lost the rows of whole series](closed/series-rows-not-synced.md)

## Slow and hung servers

- [A lab stayed out for ten minutes beside a lab that allows only outgoing connections](closed/lab-stayed-out-beside-a-closed-lab.md)
- [A sound server with a costly slice was taken for hung](closed/costly-slice-was-taken-for-hung.md)
- [A firewall that rejects calls had sound servers expelled](closed/rejecting-firewall-expelled-servers.md)
- [An old CPU had to compute when only its disk was needed](closed/old-cpu-computed-for-a-copy.md)
- [A hung thread or disk stopped the run for 7 s](closed/blocked-server-costs-seven-seconds.md)
- [A server without a link to the leader stayed out for good](closed/call-dials-a-dead-link.md)
- [Many dead links between live servers stopped a large pool](closed/dead-links-between-labs-stopped-the-run.md)
- [The second forwarder of a detour kept changing its route](closed/second-forwarder-kept-changing-its-route.md)
- [A disk that had hung before was waited for eight times as long](closed/disk-hangs-again.md)
- [A failed audit could be forgotten](closed/dispute-is-dropped.md)
- [A disk whose reads hung stopped the pool without end](closed/hung-reads.md)
- [One hung thread froze the pool](closed/hung-thread.md)
- [Idle links were closed and dialled again at once](closed/idle-links-never-close.md)
- [Large messages were sent several times](closed/large-messages-sent-again.md)
- [`resume --steps` succeeded, and the run went beyond that step](closed/last-step-overshot.md)
- [A server under `ulimit -v` ended epoch after epoch](closed/limit-on-address-space-ignored.md)
- [Under `ulimit -v`, many waiting queries could fail the run](closed/queries-exhausted-a-limited-address-space.md)
- [A step on servers that were just joining was called lost](closed/step-on-newcomers-was-called-lost.md)
- [A link whose round trip grew stayed slow for minutes](closed/longer-round-trip-narrows-the-window.md)
- [A server with a low `--bandwidth` was thrown out for good](closed/low-bandwidth-keeps-a-server-out.md)
- [The other servers could exceed `--memory` while one was leaving, barred or too slow](closed/memory-while-a-server-leaves.md)
- [A server blamed its peers for the delays of its own limit on bandwidth](closed/own-limit-blamed-on-peers.md)
- [A prepare round waited for the very lab whose links had ended the epoch](closed/prepare-round-through-a-lossy-lab.md)
- [A run was accepted that took twice the owners' `--memory`](closed/run-exceeds-memory.md)
- [A small side run stopped the main run](closed/side-run-ends-every-epoch.md)
- [One server's slow link set the pace of the pool](closed/slow-link-sets-the-pace.md)
- [A sound lab was left out for another lab's slow uplink](closed/sound-lab-is-blamed.md)
- [Where all links were slow, the leader threw out sound servers in turn](closed/sound-servers-relieved-in-turn.md)
- [A large galaxy with a spinning or anisotropic halo drifted](closed/spinning-haloes-drifted.md)
- [A server had too many peers when the leader's lab failed in a pool of 600](closed/too-many-peers-after-a-labs-failure.md)

## Queries

- [Both keepers of a series could be on one machine](closed/series-had-both-keepers-on-one-machine.md)
- [A satellite's group took a patch of a disc that a rigid halo holds](closed/satellite-took-a-patch-of-a-disc.md)
- [The mark of false energies hid a doubt about later steps](closed/false-energies-hid-a-doubt.md)
- [The `groups` of a branch began with the first step of a later ancestor](closed/groups-began-with-a-strangers-step.md)
- [`shape` called a shell converged while it shrank to a needle](closed/collapsing-shells-were-called-converged.md)
- [Narrow shells of a smooth disc never converged](closed/narrow-shells-never-converged.md)
- [`groups`, `bound` and `follow=group` missed the nucleus of a large system](closed/sampled-systems-missed-their-nucleus.md)
- [A resting disc had a velocity, a patch for its bound mass, and satellites](closed/resting-discs-moved.md)
- [Galaxies were guessed from the bits of IDs](closed/galaxies-were-guessed-from-ids.md)
- [A branch's history had one step in its parent's units](closed/history-kept-the-parents-units.md)
- [Series that followed a run shut every other token out](closed/live-series-shut-others-out.md)
- [One silent server stalled all series, and their keepers held up its removal](closed/silent-server-stalled-series.md)
- [A series' row named a step that was gone, and `history` did not wait](closed/row-named-a-step-that-was-gone.md)
- [A long `bound` lost its step, and its series kept beginning again](closed/long-query-lost-its-step.md)
- [The reader of lists knew words, and no cells](closed/lists-had-no-cells.md)
- [The potential lacked the wells of a crowd of heavy particles](closed/crowd-of-heavy-particles-had-no-wells.md)
- [A stripped group left the list, and its nucleus had its mass](closed/merged-groups-come-back.md)
- [Some queries timed out under the full load](closed/some-queries-time-out.md)
- [The columns of a list were mixed, and exact IDs in floating point were refused](closed/columns-of-a-list-were-mixed.md)
- [Massless tracers had no means](closed/tracers-had-no-means.md)
- [A barred server computed answers, and its rows outlasted its bar](closed/barred-server-computes-answers.md)
- [`bound` gave a diffuse host the centre of a compact passer](closed/bound-took-a-passers-centre.md)
- [A branch got its parent's answer](closed/branch-got-its-parents-answer.md)
- [A valid cutout got a final 413 while others were downloading](closed/busy-server-calls-a-cutout-too-large.md)
- [A server without `--memory` ran out of memory](closed/caches-exceed-a-small-machine.md)
- [`centres` was wrong while a dense satellite crossed its host's core](closed/centres-of-a-satellite-in-a-core.md)
- [`centres` listed a galaxy twice](closed/centres-lists-a-galaxy-twice.md)
- [A plain `centres` mixed a host's particles into an overlapping satellite's velocity](closed/centres-mixes-velocities.md)
- [A resting galaxy's velocity jumped, and `centres`, `bound` and `groups` disagreed on it](closed/resting-galaxys-velocity-jumps.md)
- [`centres` missed a diffuse satellite near its host's centre](closed/centres-missed-a-diffuse-satellite.md)
- [`centres` missed a point mass that had no massive particles near it](closed/centres-missed-a-lone-body.md)
- [`centres` listed a cluster's heaviest stars in place of the cluster](closed/centres-were-heavy-stars.md)
- [`centres` listed single particles in place of galaxies](closed/centres-were-single-particles.md)
- [In `groups`, a compact satellite at rest took its whole host](closed/compact-satellite-took-its-host.md)
- [`bound` counted a compact passer as part of its host](closed/bound-counted-a-compact-passer.md)
- [While two galaxies coalesce, their shared halo is in a group only in some steps](closed/a-shared-halo-comes-and-goes.md)
- [`groups` divided overlapping systems without labels only roughly](closed/overlapping-clumps-were-divided-roughly.md)
- [The debris of a heavier galaxy that a dense one tore up was in no group](closed/debris-of-the-heaviest-was-in-no-group.md)
- [`groups` misses the stars that only several black holes together hold](closed/groups-miss-wide-black-holes.md)
- [A satellite that moves with its host's disc gets part of that disc](closed/satellite-takes-part-of-a-disc.md)
- [`groups` and `centres` miss a satellite that overlaps its host's centre](closed/wide-satellites-are-missed.md)
- [`bound` counted a passer in its host's core](closed/bound-counted-a-passer-in-the-core.md)
- [`follow` gave a galaxy at rest a velocity](closed/follow-invented-a-velocity.md)
- [`groups` merged a cored host into its dense satellite](closed/groups-merged-a-cored-host.md)
- [The quantities `potential` and `energy` lost the wells of two black holes](closed/two-holes-were-one-cloud.md)
- [A keeper that was dead or departing counted as a copy of a series](closed/dead-keeper-counted-as-a-copy.md)
- [One reader's series used up a server's open files](closed/series-used-up-open-files.md)
- [A deleted series came back with a returning server](closed/deleted-series-came-back.md)
- [Patches of a disc passed for groups](closed/disc-patches-passed-for-groups.md)
- [Dispersions were wrong for light or very cold particles](closed/dispersions-of-light-particles.md)
- [Some saved files did not show that their step is not sound](closed/doubt-was-missing-from-some-files.md)
- [A server with a fast clock brought a deleted series back](closed/fast-clock-revived-a-series.md)
- [A small server refused the potentials of five particles](closed/few-potentials-claimed-much-memory.md)
- [One crash made a series of `field` fail for good](closed/field-refused-after-a-crash.md)
- [`groups` listed patches of cold discs](closed/groups-listed-patches-of-discs.md)
- [`groups` missed most of the stars about close black holes](closed/groups-missed-close-black-holes.md)
- [`groups` split a lone disc, or left much of it out](closed/groups-split-a-lone-disc.md)
- [`groups` cut a galaxy in two, or gave it to its partner](closed/groups-split-or-lost-a-galaxy.md)
- [`groups` and a query about one group waited for each other](closed/groups-waited-in-a-circle.md)
- [One histogram took a server beyond its `--memory`, and more in a larger pool](closed/histogram-overflows-memory.md)
- [A host lost over half of its mass to nobody](closed/host-lost-half-its-mass.md)
- [A host took the ID of its finely sampled satellite](closed/host-took-its-satellites-id.md)
- [Lists of IDs timed out in a run that began from a sample](closed/ids-of-a-sample-crowded-the-table.md)
- [A late deletion ended a series that was ordered afterwards](closed/late-deletion-ended-a-new-series.md)
- [An order that its client had given up revived a deleted series](closed/late-order-revived-a-series.md)
- [A logarithmic axis over negative values overflowed a signed integer](closed/logarithm-of-a-negative-value.md)
- [Long polls outlived their clients](closed/long-polls-outlived-their-clients.md)
- [One track through many kept steps stalled every server](closed/long-track-stalled-the-run.md)
- [`newest`, and so `export`, gave an old step](closed/newest-was-old.md)
- [One failed replay failed a series](closed/one-failed-replay-failed-a-series.md)
- [A series failed for good while the only server with a digest was away](closed/absent-digest-failed-a-series.md)
- [Orders that came at once passed the limit on series](closed/orders-at-once-passed-the-limit.md)
- [Particles on the edge of a bin went into the wrong one](closed/particles-on-the-edge-of-a-bin.md)
- [A series that waited for a paused run said that it was computing](closed/paused-series-said-computing.md)
- [One query for potentials blocked small ones for minutes](closed/potentials-blocked-small-queries.md)
- [Potentials were 0 if one type had a tiny softening](closed/potentials-with-a-tiny-softening.md)
- [`record` wrote the record of a deleted run](closed/record-of-a-deleted-run.md)
- [Records took memory that nothing counted](closed/records-took-any-memory.md)
- [Three kinds of request were misread in silence](closed/requests-that-were-misread.md)
- [A resume on fewer servers deleted an accepted series](closed/resume-deleted-a-series.md)
- [The rows of another series were served](closed/rows-of-another-series.md)
- [A sampled group selected up to 28% more than its mass](closed/sampled-group-selected-too-much.md)
- [`centres` and `bound` missed a heavy body among light ones](closed/samples-miss-heavy-bodies.md)
- [Samples were far too large in a run that began from a sample](closed/samples-of-a-sample.md)
- [`bound` lost a living satellite, and `centres` omitted galaxies](closed/satellites-were-missed.md)
- [Series were accepted without room](closed/series-accepted-without-room.md)
- [A series mixed two meanings of its numbers, or waited for a step that would not come](closed/series-across-units-or-past-the-end.md)
- [The deletion of a replaced run's series named another run](closed/series-deletion-named-another-run.md)
- [Deleting a series ended its owner's own replay](closed/series-ended-its-owners-replay.md)
- [A series that had just been replayed never became whole after a revocation](closed/series-hung-after-a-revocation.md)
- [A series of groups or of rotation curves ignored its IDs](closed/series-ignored-its-ids.md)
- [A server listed series before it had caught up](closed/series-listed-before-catching-up.md)
- [A series never ended once its step `since` had gone](closed/series-lost-its-step-since.md)
- [The series of a replaced run locked their token out](closed/series-of-a-replaced-run-locked-a-token-out.md)
- [A series of groups that followed one dropped `since`](closed/series-of-groups-dropped-since.md)
- [A series of pictures of histograms never got a row](closed/series-of-histogram-pictures-hung.md)
- [A series of pictures was accepted without room, and never became whole](closed/series-of-pictures-lacked-room.md)
- [A series that was deleted and ordered again kept its old rows](closed/series-ordered-again-kept-its-rows.md)
- [A series was given out as whole while one server had it](closed/series-was-given-out-with-one-copy.md)
- [A series never became whole if its file was cut while it was under way](closed/series-stuck-on-a-cut-file.md)
- [The files of series were not scrubbed](closed/series-were-not-scrubbed.md)
- [One client's hang-up cut another's download](closed/shared-download-was-cut.md)
- [Beside a run, a `field` of many points never came](closed/slow-field-never-came.md)
- [Two slow readers shut everyone out of bulk work](closed/slow-readers-block-bulk-work.md)
- [One small server made series fail for good](closed/small-keeper-failed-a-series.md)
- [A 503 from a server that was out of touch named no run](closed/stale-refusal-names-no-run.md)
- [`groups` missed a system that one body dominates](closed/stars-of-a-black-hole-were-no-group.md)
- [Three answers that were not true: a 429, a 413 and a silent pool](closed/three-untrue-answers.md)
- [The guide's formula for a step's time left out the substeps](closed/time-of-a-step-with-substeps.md)
- [A few tokens took a server far beyond its `--memory`](closed/tokens-exceed-memory.md)
- [A picture without `centre` used one frame for `cut` and another for `mean`](closed/two-frames-in-one-picture.md)
- [`bound` and `groups` lost much of a merging galaxy's mass in single steps](closed/unbinding-ran-away.md)
- [`nearest` and long lists of IDs took servers beyond `--memory`](closed/wide-queries-exceed-memory.md)
- [A bound satellite on a wide orbit had no host](closed/wide-satellite-had-no-host.md)
- [Holders, errands, fields and moves claimed no memory](closed/work-claimed-no-memory.md)

## The HTTP server

- [Signs of life ended long queries, in a current Python and behind a reverse proxy](closed/signs-of-life-ended-long-queries.md)
- [A full or failing disk answered with a 500](closed/failing-disk-answered-500.md)
- [Under `ulimit -v`, one token could keep other researchers out](closed/one-token-takes-all-threads.md)
- [A large `ulimit -s` stopped a server](closed/large-stacks-stopped-a-server.md)
- [Three small answers differed from the promises](closed/refusals-that-differed-from-the-promises.md)
- [A stranger's unfinished TLS greetings took 465 MB](closed/greetings-take-memory.md)
- [Clients of HTTP/1.0 could not download](closed/no-download-with-http-1-0.md)
- [One HTTP request aborted any server](closed/one-request-aborts-a-server.md)
- [The address of `run --listen` cut a slow query after 90 s](closed/proxy-cuts-slow-queries.md)
- [One stranger shut everyone out of the live page](closed/stranger-locks-the-page.md)
- [A stranger's idle connections used up a server's open files](closed/strangers-use-up-files.md)
- [A researcher's token could fill the log, and forge its lines](closed/token-writes-to-the-log.md)

## Clients and the page

- [yt selected particles of type 0 outside a region, and `external=[]` was ignored](closed/yt-selected-gas-outside-a-region.md)
- [The page's view turned to another run](closed/page-turned-to-another-run.md)
- [IDs that yt had read could not be given back, and `frame` refused `sources`](closed/arrays-from-yt-were-not-taken.md)
- [`to_potential` forgot a parent's external potentials](closed/potential-forgot-the-parents-halo.md)
- [Plots through the reader for yt wrapped round, or left particles out](closed/yt-plots-wrapped-round.md)
- [`query --out` wrote JSON or PNG into a file named `.h5`](closed/query-misnamed-its-files.md)
- [Clients left the only server that they could reach, and stayed with one that could not answer](closed/client-left-its-only-server.md)
- [`export` wrote another run after its server had died](closed/export-wrote-another-run.md)
- [The page froze, missed replacements and named dead servers](closed/page-on-slow-runs.md)
- [A branch's energy error counted the change of physics](closed/branchs-energy-error-was-its-parents.md)
- [The clients changed some selections without a word](closed/clients-changed-a-selection.md)
- [Controls stood over an old picture while the pool could not answer](closed/controls-stood-over-an-old-picture.md)
- [Dead servers hid what the pool waited for](closed/dead-servers-hid-the-reason.md)
- [`export` stayed with a server that was cut off](closed/export-stayed-with-a-cut-off-server.md)
- [The error of a half-submitted suite had no `runs`](closed/failed-suite-had-no-runs.md)
- [Forked Python workers got each other's answers](closed/forked-workers-share-a-connection.md)
- [`frame` in Python could mix two steps](closed/frame-of-two-steps.md)
- [A link opened another view than the one on show](closed/links-opened-another-view.md)
- [The page did not say that its run had gone](closed/page-did-not-say-that-its-run-had-gone.md)
- [The page kept one run's charts under another run's name](closed/page-kept-another-runs-charts.md)
- [The page showed steps that may be falsified as sound](closed/page-showed-doubtful-steps-as-sound.md)
- [The page showed three things that were false](closed/page-showed-false-figures.md)
- [Python lost a pinned step while one lab hung](closed/pin-expired-while-a-lab-hung.md)
- [Python took bytes for a list of numbers](closed/python-bytes-as-numbers.md)
- [Through a web proxy, Python checked the certificate against the proxy's host](closed/python-checked-the-proxy.md)
- [Python's `connect` learnt no servers from one that was cut off](closed/python-connects-to-a-cut-off-server.md)
- [Python could not send 100,000 IDs over a slow uplink](closed/python-could-not-send-many-ids.md)
- [Python's download gave up when one server died](closed/python-download-needs-one-server.md)
- [`field` dropped the units of its points](closed/python-dropped-the-units-of-points.md)
- [A redirection dropped the IDs of a query](closed/python-followed-a-redirection.md)
- [Python gave up at one hung server, without asking a healthy one](closed/python-gave-up-at-one-hung-server.md)
- [Python did not survive a server's death late in a long download](closed/python-gave-up-late-in-a-download.md)
- [Python raised `StepGone` for a step that was being restored](closed/python-gave-up-on-a-restored-step.md)
- [Python's `submit` hid the warning about a marked file](closed/python-hid-the-notes-about-an-input.md)
- [Ending a forked worker could hang every later query](closed/python-hung-after-a-worker-ended.md)
- [Python converted a setting once for runs with different units](closed/python-ignored-varied-units.md)
- [Python learnt the pool's servers only when it connected](closed/python-learnt-servers-once.md)
- [A replayed step went under a slow query](closed/python-lost-a-replayed-step-under-its-query.md)
- [`submit` took logarithmic units for linear ones](closed/python-misread-logarithmic-units.md)
- [One setting with a unit relabelled a file's units](closed/python-relabelled-a-files-units.md)
- [Python's `save` replaced a link, and a picture was written in place](closed/python-replaced-a-link.md)
- [Python sent the token of an HTTPS connection in clear](closed/python-sent-the-token-in-clear.md)
- [Python took an answer that was cut within its header for a whole, empty one](closed/python-took-a-cut-header.md)
- [Python chose its run from a stale status](closed/python-trusted-a-stale-status.md)
- [Queries about groups never left a hung server](closed/python-waited-for-a-hung-server-about-groups.md)
- [`download` waited out its patience for each snapshot on a dead server](closed/python-waited-for-each-snapshot.md)
- [`query` took a cut header for a whole, empty answer](closed/query-took-a-cut-header.md)
- [`driftwell query` waited an hour for a hung server](closed/query-waits-for-a-hung-server.md)
- [`query` wrote HDF5 into a `.csv`, and refused a list with a byte-order mark](closed/query-wrote-hdf5-into-a-csv.md)
- [Series of pictures, links and the page's chart gave wrong figures](closed/rows-and-links-said-less-than-the-truth.md)
- [A series of no IDs was about all particles](closed/series-of-no-ids.md)
- [A slow export lost its step](closed/slow-export-lost-its-step.md)
- [A side run's status had the main run's figures for the servers](closed/status-has-another-runs-figures.md)
- [A `--url` that ended in a slash broke failover and snapshots](closed/url-with-a-slash.md)
- [`submit(vary=…)` dropped the unit of a table's column](closed/varied-column-lost-its-unit.md)
- [The velocity map counted particles outside the picture](closed/velocity-map-counted-what-was-not-seen.md)
- [A waiting `query` turned to another run](closed/waiting-query-turned-to-another-run.md)
- [A plain `wget` joined two steps into one file](closed/wget-joined-two-steps.md)

## Keys, tokens and clocks

- [A member that was away while the others were replaced twice never rejoined](closed/member-refused-a-pool-replaced-twice.md)
- [A former leader called a new token wrong, and accepted a revoked one](closed/new-token-got-a-401.md)
- [An invitation that was written under a fast clock survived `revoke server`](closed/invitation-from-the-future.md)
- [Any lab could pose as any host](closed/lab-poses-as-any-host.md)
- [A restored folder certified no host](closed/restored-folder-certified-no-host.md)
- [An append did not bring its tokens](closed/append-brought-no-tokens.md)
- [A change of limits revived a revoked token](closed/changed-limits-revived-a-token.md)
- [A revoked token's series stayed if its name got a new token at once](closed/series-outlast-a-replaced-token.md)
- [A server with a wrong clock refuses a valid command that names its URL](closed/command-to-a-wrong-clock.md)
- [`doctor` passed invitations that were revoked or used up](closed/doctor-passed-spent-invitations.md)
- [A leader's fast clock made a newcomer exit for good](closed/fast-clock-turns-newcomers-away.md)
- [`leave` succeeded while a founder with a fast clock stayed](closed/fast-founder-declined-to-leave.md)
- [A valid join drove out every server whose clock was past the invitation's deadline](closed/join-drove-out-fast-clocks.md)
- [A killed guest rejoined with an expired invitation](closed/killed-guest-rejoined-after-its-invitation.md)
- [Under an operator's slow clock, `leave` could succeed while its server stayed](closed/leave-under-a-slow-clock.md)
- [One lab with a plain invitation could stop the pool](closed/one-lab-outvoted-the-pool.md)
- [An order that was signed with a fast clock could not be undone](closed/order-from-the-future.md)
- [`revoke token` did not wait for every server that could still serve the token](closed/revocation-did-not-wait.md)
- [`revoke token` said that a token did not exist, and left it in force](closed/revocation-refused-by-an-old-view.md)
- [A browser's exception for a server's certificate lapsed](closed/browser-exceptions-lapse.md)
- [Python gave up at once if no server had answered yet](closed/python-gave-up-before-its-patience.md)
- [A revoked server got tokens again under a new name](closed/revoked-server-renames-itself.md)
- [A revoked server could enrol again under another name](closed/revoked-server-returns-by-its-invitation.md)
- [A server that was cut off went on serving a revoked token](closed/revoked-token-on-a-cut-off-server.md)
- [A token that was revoked while the pool had no leader kept its pins](closed/revoked-tokens-pins-stayed.md)
- [A run that began under a wrong date could not be resumed](closed/run-begun-under-a-wrong-date.md)
- [A server that started under a wrong date stayed out](closed/start-under-a-wrong-date.md)
- [A machine that woke from a suspend took its old view for a fresh one](closed/suspend-kept-an-old-view-fresh.md)
- [A server that woke from a pause answered from a deleted run](closed/woken-server-answers-from-a-deleted-run.md)
- [A `trust-disks` that was signed with a fast clock outranked later ones](closed/trust-disks-from-the-future.md)
- [A server that was cut off called a valid token wrong](closed/valid-token-called-wrong.md)
- [One wrong clock blocked the operator's commands](closed/wrong-clock-blocks-commands.md)
- [One wrong clock blocked or stalled the submission of a file](closed/wrong-clock-stopped-uploads.md)

## Input and output files

- [An encounter moved a galaxy from a file out of its halo, and solved orbits without that halo](closed/encounters-ignored-their-external-halo.md)
- [An encounter with a galaxy from a file dropped its external potentials](closed/file-galaxy-dropped-the-potentials.md)
- [The check of IDs held up a file's first step for minutes](closed/check-of-ids-held-up-a-file.md)
- [A control run had another time step than its encounter](closed/control-run-had-another-step.md)
- [A cosmological snapshot was evolved as an isolated system](closed/cosmological-input.md)
- [Cosmological files that did not say so plainly were evolved as isolated](closed/cosmological-files-without-a-header.md)
- [Half-written and unclosed files were read with zeros](closed/half-written-table.md)
- [Four ordinary inputs and outputs were refused or at risk](closed/ordinary-inputs-were-refused.md)
- [A satellite on its orbit was refused as cosmological](closed/satellite-was-called-cosmological.md)
- [Whole files of other codes were refused](closed/files-of-other-codes.md)
- [A galaxy from a PKDGRAV3 file lost its velocities](closed/galaxy-lost-its-velocities.md)
- [A large galaxy's heavy centre was missed](closed/heavy-centre-was-not-sampled.md)
- [`--hole-substeps` was refused although there was a black hole](closed/hole-substeps-refused-for-one-galaxy.md)
- [An HDF5 input could read the operator's other files](closed/input-read-other-files.md)
- [An isolated galaxy from DICE was refused as cosmological](closed/isolated-galaxy-called-cosmological.md)
- [`leave --dir` could signal an unrelated process](closed/leave-signals-a-stranger.md)
- [A leftover h inflated a galaxy, whatever the flags said](closed/leftover-h-inflated-a-galaxy.md)
- [A mass block of floats was read as doubles](closed/mass-block-read-as-doubles.md)
- [Values that were missing from an HDF5 input were read as zeros](closed/missing-values-read-as-zeros.md)
- [A built-in model ran in place of a file of the same name](closed/model-hid-a-file.md)
- [No orbit could be given in metres or centimetres](closed/no-orbit-in-metres.md)
- [yt and GADGET-4 misread some of our files](closed/other-tools-misread-our-files.md)
- [On a full disk `record` destroyed the earlier record, and lost output gave status 0](closed/output-lost-on-a-full-disk.md)
- [Ordinary paths were refused for a galaxy's file](closed/paths-of-galaxies-were-refused.md)
- [A merger's remnant could not be the next galaxy](closed/remnant-had-duplicate-ids.md)
- [A second mass was ignored, and so was its flag](closed/second-mass-was-ignored.md)
- [Going on from a series of snapshots overwrote that series](closed/series-overwrote-snapshots.md)
- [`submit` replaced a run in the wrong pool](closed/settings-file-lost-to-environment.md)
- [A split export said that it had written a file which held an older export](closed/split-export-named-an-older-file.md)
- [`--particles-per-file` replaced files that were not named](closed/split-output-replaced-other-files.md)
- [A split snapshot that mixed two runs was accepted](closed/split-snapshot-of-two-runs.md)
- [A stripped galaxy was put on a wrong orbit](closed/stripped-galaxy-was-misplaced.md)
- [A galaxy that cannot bind itself was placed by its compact satellite](closed/unbound-host-lost-to-its-satellite.md)
- [A group of particles that the header did not count was dropped](closed/uncounted-particles-dropped.md)
- [Units and masses were changed in silence](closed/units-changed-in-silence.md)
- [The units in SWIFT's and GIZMO's headers were ignored](closed/units-of-other-codes.md)
- [`verify` confirmed a run from an input that it did not come from](closed/verify-accepted-another-input.md)
- [`verify` refused the true input of a record that begins later](closed/verify-needed-the-first-digest.md)
- [`verify` passed a record with a false digest](closed/verify-passed-over-a-digest.md)
- [`verify` refused the true input of an encounter](closed/verify-refused-an-encounters-input.md)
- [`verify` refused the true input of a branch that changed the grid at step 0](closed/verify-refused-the-true-input.md)
- [yt could not open a snapshot with gas unless its name ended in `.hdf5`](closed/yt-failed-on-gas-in-h5.md)
- [yt could not open a file with gas in other units than GADGET's](closed/yt-needs-a-density.md)
- [`Step.yt` failed on gas unless the masses were among its fields](closed/yt-needs-the-masses.md)

## Physics

- [Forces on satellites missed their accuracy](closed/satellites-missed-the-accuracy.md)
- [The advised step ignored the thickness of a flattened potential](closed/advised-step-ignored-a-sheet.md)
- [The audit barred sound servers in a large pool with small slices](closed/audit-barred-sound-servers.md)
- [A clump far smaller than its softening missed the accuracy, with no warning](closed/clumps-on-the-position-grid.md)
- [A particle could count twice in `coarse_kicks`](closed/coarse-kicks-counted-twice.md)
- [A default time step ignored external potentials, and the benchmark's had no mark](closed/default-step-ignored-external-potentials.md)
- [A default time step spoiled a run in an external cusp or sheet](closed/default-step-missed-a-cusp.md)
- [`export --forces` failed now and then for a large step](closed/export-of-forces-failed-at-random.md)
- [Very far outliers got no kick](closed/far-outliers-get-no-kick.md)
- [A particle that flew past a tiny external point mass paused a sound run](closed/fly-by-of-a-point-mass-paused-the-run.md)
- [`force-check` blamed sound forces in the step before a branch](closed/force-check-before-a-branch.md)
- [Forces at the inner edge of a shell missed their accuracy](closed/forces-at-the-edge-of-a-hollow.md)
- [Forces that cancel below the rounding missed their accuracy](closed/forces-below-the-rounding.md)
- [Forces that all but cancel missed their accuracy](closed/forces-that-all-but-vanish.md)
- [Forces that cancel missed their accuracy](closed/forces-that-cancel.md)
- [A galaxy that was said to be at rest drifted](closed/galaxies-drifted.md)
- [Gravity was rounded away once a system spread out, and `--forces` hid it](closed/gravity-rounded-away.md)
- [Hole substeps hid a time step that was too coarse for a binary](closed/hole-substeps-hid-a-coarse-step.md)
- [Point masses on one point got a wrong potential after a restart with a smaller softening](closed/kept-grid-hid-a-heap.md)
- [A light body round a heavy one was refused](closed/light-body-was-refused.md)
- [A long step escaped `--cores`, revocation and deletion](closed/long-step-escapes-the-limit-on-cores.md)
- [A pool had no mark for a time step that loses energy below four times the advised one](closed/lost-energy-had-no-mark.md)
- [The cost of many potentials grew as the square of their number](closed/many-potentials-are-slow.md)
- [Potentials of over 200,000 particles ignored the run's accuracy](closed/many-potentials-ignored-the-accuracy.md)
- [A large heap of coincident point masses got a NaN force](closed/nan-force-in-a-heap.md)
- [A point mass set velocities or kicks to zero](closed/point-mass-froze-particles.md)
- [`query field --points` misread a table that had not three columns](closed/points-with-other-columns.md)
- [Point masses on one point got a wrong potential](closed/potential-of-coincident-point-masses.md)
- [`energy` and `potential` were refused for two galaxies](closed/potential-refused-for-two-galaxies.md)
- [Pulls that cancelled inside the softening missed the accuracy, with no warning](closed/pulls-that-cancel-inside-the-softening.md)
- [`run --dir` waited for ever for steps that could not be recomputed](closed/run-waits-for-steps-that-cannot-return.md)
- [A sharp external core gave a time step that was far too long, or far too short](closed/sharp-external-cores-misjudged-the-step.md)
- [A softening of over 2^64 grid steps was silently narrowed](closed/softening-wider-than-the-forces-hold.md)
- [Substeps hid a time step that was too coarse](closed/substeps-hid-a-coarse-step.md)
- [Forces missed their accuracy in thin discs](closed/thin-discs-missed-the-accuracy.md)
- [Forces missed their accuracy at the inner edge of a soft shell](closed/inner-edge-of-a-soft-shell.md)
- [Forces missed their accuracy in satellites in a strong field](closed/satellites-in-a-strong-field.md)
- [Forces missed their accuracy among compact clumps](../decisions/a-leaner-force-pass.md#the-accuracy)
- [A thin external disc got too long a default step](closed/thin-external-disc-got-a-long-step.md)
- [A step 0 that a faulty server had made was called true](closed/wrong-step-0-is-trusted.md)
- [One force of zero made a server fetch the whole run](closed/zero-force-fetches-the-run.md)

## Upgrades

- [After an upgrade, a removal gave up a replaced run's snapshots](closed/upgrade-forgot-a-replaced-runs-snapshots.md)
- [A new run with an ID that release 0.7 had deleted wrote over that run's snapshots](closed/id-that-0-7-deleted-came-back.md)
- [A series joined two releases' answers](closed/series-joined-two-releases.md)
- [The work after release 0.8 changed physics version 12 and wire version 14 in place](closed/physics-version-12-changed-in-place.md)
- [Early in an upgrade from 0.6, `leave` was refused for an upgraded server with a deleted run's snapshot](closed/leave-was-refused-early-in-an-upgrade.md)
- [One command of a newer program left a pool dead after its upgrade](closed/new-order-to-an-old-pool.md)
- [No test upgraded a live pool across a change of the protocol](closed/no-test-of-an-upgrade.md)
- [The upgrade from version 0.1 dropped kept steps](closed/upgrade-drops-kept-steps.md)
- [After an upgrade, servers went on giving `groups` with the errors of 0.6](closed/upgrade-left-mixed-groups.md)
- [With hole substeps, `watch-forces` said that honest servers of 0.6 give no sound copy](closed/watch-forces-failed-on-holders-of-0-6.md)

## etcd

- [An alert about etcd outlasted the upgrade](closed/alert-about-etcd-outlasted-the-upgrade.md)
- [A folder outgrew `--disk 300MB`](closed/folder-outgrows-its-limit.md) (replaced: [etcd is gone](../decisions/deleting-etcd.md))
- [A leader whose etcd could not commit kept the lead](closed/leader-without-etcd.md) (replaced: [etcd is gone](../decisions/deleting-etcd.md))
- [Strangers and revoked labs could reach etcd](closed/strangers-reach-etcd.md) (replaced: [etcd is gone](../decisions/deleting-etcd.md))

## Other bugs

- [A run that waited for memory stopped every side run](closed/waiting-run-stopped-the-side-runs.md)
- [The shorter manual dropped promises](closed/manual-dropped-promises.md)
- [Sizes, durations and empty values were misread or refused](closed/numbers-of-flags-were-misread.md)
- [The referee checked only the newest of the steps that were shown together](closed/adopted-steps-not-checked.md)
- [A faulty server's steps in a branch were not put in doubt](closed/branch-not-in-doubt.md)
- [The `centre` of `bound` lay in empty space](closed/centre-between-two-nuclei.md)
- [`centres` listed empty space for a point mass outside a galaxy](closed/centre-slid-off-a-lone-body.md)
- [Two containers counted as two machines](closed/containers-as-two-machines.md)
- [The example alerts fired for a healthy pool, and not for a dead one](closed/example-alerts-were-inverted.md)
- [After one crash, a leader with a fast clock refused every command](closed/fast-leader-refused-all-commands.md)
- [The fault harness passed campaigns in which servers crashed](closed/harness-missed-crashes.md)
- [A server could not start on a full disk](closed/no-start-on-a-full-disk.md)
- [One order of a submitter aborted every server](closed/one-order-aborts-every-server.md)
- [The simulator called a rightful second copy a waste](closed/referee-counts-a-rightful-copy.md)
- [On a disk with slow reads, old steps were never deleted](closed/scrub-starves-deletion.md)
- [A server of a small, fast run took seconds to restart](closed/slow-restart-of-a-small-run.md)
- [A step in doubt was exported and served with no mark](closed/step-in-doubt-had-no-mark.md)
- [A branch with other units gave its parent's steps wrong physical values](closed/units-of-a-branchs-shared-steps.md)
- [A branch from an inherited step could not turn off hole substeps](closed/inherited-recoil-refused-a-branch.md)
- [A branch of a backward branch forgot that its time step was a default](closed/reversed-default-step-lost-its-guard.md)
- [The page's energy error counted a change of physics once a parent was deleted](closed/energy-error-after-a-deleted-parent.md)
- [A copy with an unreadable sector counted as sound](closed/unreadable-sector.md)
- [An upload was confirmed with two copies, and a branch on another grid could not be recomputed](closed/uploads-and-branches-on-another-grid.md)
- [A branch that waited for its turn refused steps that it shares with its parent](closed/waiting-branch-refuses-its-past.md)
- [`latest` of a run that waited for its turn got a 404](closed/latest-of-a-waiting-run.md)
- [A newcomer that had just been stopped let another lab get half of the votes](closed/stopped-newcomer-lends-its-vote.md)
- [280 waiting runs kept servers from rejoining](closed/waiting-runs-freeze-the-pool.md)
- [Two tests of the network failed by chance](closed/network-tests-failed-by-chance.md)
- [A stalled stripe with no pieces left stopped its whole link for a minute](closed/stalled-stripe-blocked-its-link.md)
- [`submit` was refused by the old size of a resting server's disk](closed/old-size-of-a-resting-disk.md)
- [A step that a server had promised went 5 s early on full disks](closed/waypoint-was-promised.md)
- [Dead links that had been gone around still ended epochs](closed/dead-link-in-a-group-ended-epochs.md)
- [One hang early in a run was held against a whole lab](closed/one-hang-was-held-against-a-lab.md)
