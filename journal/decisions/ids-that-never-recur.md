# A run's ID never recurs

## The problem

Clients choose the IDs of runs, and a pool forgets its deleted runs. A submitter's own client repeated a seed, and got a deleted run's cached answers. An operator's client could repeat any ID.
The new run would also have written its snapshots over the old run's.

## The options

These were judged by reading, and were not measured.

| Option | Verdict |
|---|---|
| List every deleted ID | Sound, but each change of the configuration would carry 8 bytes for each run ever deleted |
| Derive the ID from the order's serial number | An upload needs its ID first, so any two deletions during the upload would spoil it |
| Dated seeds, with the last 128 of each submitter | [Built first](../bugs/closed/repeated-seed-reused-an-id.md). It left out operators and IDs without a seed, depended on clocks, and refused most seeds of release 0.7 |
| Derive the ID from the pool's count of runs, and list nothing | Sound, but every client of 0.7 would be refused after the first deletion, and a run that came and went would spoil an upload |
| The same, with the last 256 IDs listed | Chosen |

## The design

A client reads how many runs the pool has counted, and hashes the next number into its ID. An earlier run with that ID must have had at least that number.
The pool lists the last 256 IDs that have gone, and notes the highest number that has dropped off this list. An ID is new if it is not listed and its number is higher than that.
Until something has dropped off, any unlisted ID is new, so older clients work. The exception is a pool in which [release 0.7 has deleted a run](../bugs/closed/id-that-0-7-deleted-came-back.md). The note never passes 4 kB.

Every cache of answers also has the step's digest in its keys (`cache_key`), so that no answer rests on the ID alone.

## What is still trusted

- An ID that release 0.8 took without a number, and that its client had drawn from a future one on purpose, can be used again after 256 deletions. Later releases list such IDs for good.
- The list is a note of the leader, so a hostile leader can drop it.

The tests are `tests/cluster/test_ids_never_recur.py` and `SpentIdsTest`.
