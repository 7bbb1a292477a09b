# Some queries timed out under the full load

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it showed.** On 80 machines, 20 of 20,916 queries [got no answer](../../decisions/why-queries-wait.md), mostly `centres` and large cutouts. In three local working days, 43b167d3 [left 78 of 8,060 unanswered](../../trials/cost-of-the-fixes-to-0-6.md).
Once over half of a burst of pictures failed, and once a list of IDs hung for 10 s at its front server with no fault.

**The cause.** There were [several](../../decisions/queries-that-starved.md), and all but one lay in the rules that protect the step from queries. Work that those rules held back could wait without a bound.

**The fix.** A query becomes overdue as a whole, large cutouts can be overdue too, and scans and answers pay for each other. A token's searches and long answers no longer hold up its other requests.

**What was tried in vain.** We once gave the later rounds of `centres` the urgency of small queries. On three crowded servers that showed no gain, and it would have let wide work hold up small queries.

**The tests.** `AQueryOfManyPiecesIsHeldBackOnlyOnce`, `ScansThatUseUpTheShareLeaveSomeForTheirAnswers`, `ALongAnswerHoldsUpOnlyTheSendingOfLongAnswers` and `ABackupWithTimeToSpareTakesAWideQueryFromAnOwnerThatFallsBehind`.
