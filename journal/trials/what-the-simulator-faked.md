# What the simulator faked

Most bugs of release 0.6 lay in parts that the simulator replaced or left out. [Four options](../../tests/sim/README.md#options-for-storms) now run those parts, and every seed ends with a restart of all members.
The first 60 seeds of each found [a series that hung](../bugs/closed/series-hung-after-a-revocation.md), and a new situation found that [repair can pass its limit](../bugs/closed/repair-can-pass-its-limit.md).

**Real files.** HDF5 writes its own files, so snapshots cannot go behind `Disk`. The simulator gives each server a real folder instead, and controls only the threads, the date and the random choices.
Seeds still repeat exactly. With `--file-faults` the linker hands the simulator each `fsync`, so that a power cut can take the rest. The files then also rot and meet full disks. Its first 160 seeds found no bug.

**Caps.** Eleven limits shrink. Those that clients meet stay, since the referees take most refusals for bugs.

**Planted bugs.** Eight missing rules explained most of those bugs. The simulator reaches seven, and [its guide](../../tests/sim/README.md#planted-bugs) has the seed that caught each bug below. It reads no input files, which the eighth is about.

| Rule | Planted bugs |
|---|---|
| Nothing goes until it is safe elsewhere | `removal-leaves-snapshots`, `removal-leaves-series`, `digests-not-fetched` |
| An order acts once | `repeated-order-acts-again` |
| Every run is watched alike | `side-runs-not-watched`, `links-not-judged-by-side-runs`, `stragglers-only-in-the-active-run`, `leader-not-judged-by-side-runs` |
| Accepted work reserves its room | `repair-reserves-no-room` |
| Replicated state is bounded | `cold-starts-without-a-bound` |
| A server's rights come from one record | `guests-saved-as-seeds` |
| A job holds its inputs, and ends | `series-replays-nothing`, `series-fails-for-a-passing-error` |

**Checks that had been loosened.** Five are strict again: the dismissal of a leaving server, the disks under each wave of guests, the time before a day's first commit, unchecked steps during a removal, and
thinned steps that are kept again. The narrow form of the planted read barrier has a situation of its own. These four remain:

- The limit for progress still grows with the steps that are recomputed, since no pool can do 76 steps of 2 s in 150 s.
- The check that old steps go still starts again at a change of run, since a suspension renews their promise.
- With the measured cost of loading, [an early hang passes its bound](../bugs/open/gaps-pass-their-bound.md). That is now an expected failure.
- `slices-dropped-under-a-replay` was planted again, and ten seeds of its old situation did not catch it. Its guard in `StorageManager::review_holds` still has no test.
