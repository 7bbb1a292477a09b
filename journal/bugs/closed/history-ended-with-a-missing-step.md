# A long history ended with a step that answered 410

**Found by.** An independent tester of the clients.

**How it showed.** After 5,100 steps, `/v1/history` ended with step 4,999, which was no longer kept.

**The cause.** A page was cut after 5,000 commits, although the step with which a history ends is promised to be readable.

**The fix.** A full page goes on to the next kept step or first step of a branch, or to the newest step.

**The test.** `AFullPageOfHistoryEndsWithAStepThatIsStored`. It was not run against the old code, with which the tester's script fails.

**The cost.** A page can have up to about twice as many commits.
