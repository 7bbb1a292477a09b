# `remove` neither ended nor refused beside one full disk

**Found by.** An independent tester of the core.

**How it showed.** Of three servers, one had a full disk. `remove` of another waited for as long as the run advanced, even with `--force`.

**Cause.** A leaving server takes the second copies if only one other machine has room. It then always has work, so no inventory could judge it.

**Fix.** That now counts as a lack of room, so a removal [waits for 90 s](removal-refused-for-a-moment.md) and is then refused. The disk of a server that is removed by force no longer counts as room, so the run does without it at once. A stricter test then showed that each new epoch took that server in again if the full disk refused all writes. It is now left out.

**Test.** `test_a_forced_removal_ends_although_no_second_machine_has_room` in `tests/cluster/test_disk_space.py`. The refusal was checked with the tester's own case.

**Cost.** After such a forced removal the run waits for room, as it must with one usable machine.
