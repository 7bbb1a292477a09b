# The page froze, missed replacements and named dead servers

**Found by.** An independent tester of the page (a model), in release 0.7. Our own tests had missed the first two faults, since their steps and answers take milliseconds.

| How it showed | The cause | The fix |
|---|---|---|
| A replaced run went without a notice in 7 of 12 tries | The page asked once whether the old run still existed, and it does until the new one has computed a step | It reads `replaces`, says so at once, and asks until the run has gone |
| Follow and a turn froze the picture for 10 s or more | The picture waited for `centres`. Any request that timed out aborted all others to that server | Look-ups go on beside the pictures (`web/tracker.js`), and are withdrawn when no longer wanted. A timeout aborts the others only if the server has answered nothing since that request began |
| Link named a dead server, and "No server answers" showed while one did | The page knew only which server it would try next | It records which servers have answered and not fallen silent since |
| "Step N is not kept" came back | It was hidden, and not forgotten | Choosing a step forgets it |
| A link gave another picture | It lacked Wide, and Live kept an eased exposure | It has Wide, and only Play eases the exposure |
| The dialog of Link closed whether or not it had copied | | It stays open, says which, and has Close |
| Follow switched itself off in silence, a phone's text was small and its picture jumped, and a queued branch was black | | A remark, a least size of 12 px, captions of a fixed height, and the parent's steps |

**Our first guess was incomplete.** With the page mended, its tests passed, but on a real run of a million particles Follow still froze the picture for over 20 s. `centres` had put the token so deep in debt at [the meter](../../decisions/metering-requests.md) that
its next requests waited 10 s and got a 429. That is why other viewers froze too, if they had the same token. Searches for systems are now paid from a second bucket, which shares the account's income and holds up only other searches.
A whole second account would have been simpler, but would have doubled a token's CPU time and its turns.

A picture still waits up to a second for a new look-up. Without that, a followed galaxy would jump at every step.

**The test.** `tests/page/test_slow_runs_and_dead_servers.py`.
