# Frequent restarts kept old steps on the disks

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md), whose journal an independent review read.

**How it showed.** In a campaign that restarted servers very often, the disks held steps of five minutes ago, although a step should stay for 45 s.

**The cause.** Each server counted the age of the recent steps in memory. A leader that had started less than 45 s before let no step go. The count also began anew after each turn of a replay.

**The fix.** A server that knows nothing of a run yet takes the ages from the intervals in its commits. They leave out the time between epochs, and four steps are allowed for those that may have been under way, so no step is taken for older than it is. Each run has a count of its own.

The simulator then found that a resumed run let steps go which servers had promised while it was suspended. Only the new beginning of the count had protected those. They now stay until their hold expires.

**The tests.** The two tests of `RetentionWindow`, and `RetentionPolicyTest.RecentStepsThatWerePromisedWhileTheRunWasSuspendedStayWhenItResumes`.

**What it cost.** Nothing.
