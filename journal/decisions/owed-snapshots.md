# One rule for the snapshots that a change would drop

## The problem

An independent tester (a model) found two ways in which a plain `delete` lost snapshots, with no alert. `--replace` had both too.

- A parent with a backlog was deleted by force, and the pool went on writing the snapshots that its branch shared. Deleting the branch then dropped 204 to 225 of 300. The check looked only at the run's own schedule.
- A snapshot lost every copy, and the run was deleted before the leader's next look. The check trusted notes that were up to a minute old.

`revoke` had a third idea of what is lost, and raised an alert about snapshots that had been taken away on purpose.

## The rule

`debt_of` says what would become impossible to write without a run. Both `delete` and a replacement ask it. It covers the run, and those due snapshots of its deleted ancestors that no other living run shares.
It answers "none" only when it is given a listing that began after the change was asked for. A run whose lineage has never had a schedule needs no listing.

`is_lost` is the one definition of a lost snapshot: it is not whole, and has not been taken away. The leader's look, a departure, a deletion and `revoke` use it.

If the listing finds a loss, the leader looks at once, and `delete` waits while the snapshot is written again. If a silent server may have the missing files, `delete` refuses, since it cannot tell an absent file from a lost one.

## What was weighed

These were judged by reading, and were not measured.

| Option | Why not |
|---|---|
| Let the command line list the snapshots first | A replacement has no command line at that moment, and other clients would not be protected |
| Wait for the leader's next look | It lists every run, so deleting a suite would take quadratic time. Its thread can also spend ten minutes on another run's hung snapshot |
| Wait for all due snapshots of deleted ancestors | Deleting one of many branches would wait for a backlog that the others keep alive anyway |

## What is left

A file that is lost between the listing and the commit of the deletion counts as lost after the deletion. The tests are in `tests/cluster/test_owed_snapshots.py`.
