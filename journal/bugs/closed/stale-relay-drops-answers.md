# A server with an old configuration kept the pool from electing a leader

**Found by.** The simulator, in one of about 800 new seeds.

**How it showed.** A server restarted just after the operator had raised a run's last step. The next election never ended, though all five servers were up. Nothing was lost.

**Cause.** That server relayed the poll, and checked the commits in the others' answers against its own configuration, in which they lay beyond the last step. So it dropped those answers in every round.
An answer carries a configuration only if that is newer than the candidate's, so the relay never learned better.

**Fix.** A relay whose configuration is older than the candidate's leaves that check to the candidate, who makes it in any case.

**Test.** `MetadataLog.ThatIsBehindAPollsOriginLosesNoAnswersOfThatPoll`.
