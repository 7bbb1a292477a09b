# One full disk cost the whole pool its room for readers

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md), whose journal an independent review read.
An independent tester of the promises found the third case.

**How it showed.** There were three cases.

- One disk that was over 60% full for a moment ended the 45 s of recent steps on all servers.
- Visitors were refused when the fullest disks were about 60% full, where 70% is documented.
- After a change of leader, one full disk made the pool refuse brief pins, although the other disks were almost empty.

**The cause.** The first rule looked at any one disk. In the second, the reserve for `latest` was subtracted from a limit that already left room for it. In the third, a full disk was excused only if the present leader had seen it shrink.

**The fix.** The recent steps end when over a third of the disks are tight. The reserve comes off the planned room alone (`room_for_visitors`). A full server gets no new steps, so its disk does not count against readers.

**The tests.** `DiskPlannerTest.DisksThatTheRunFillsEndTheWindowOfRecentStepsOnlyIfTheyAreMany`, `ADiskThatWasFullFromTheStartTakesNoRoomFromReaders`
and `RetentionPolicyTest.TheReserveForLatestDoesNotLowerTheShareUpToWhichVisitorsAreServed`.

**What it cost.** A small or fast server is more likely to fill up and hand over its work.
