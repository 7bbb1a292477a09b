# Planted answers outlasted a revocation

**Found by.** An independent review of 951aeee.

**How it showed.** By reading, an answer that a member had planted was served for 35 s after its revocation. False maps and finished steps stayed too,
unless the list of members got shorter.

**Cause.** These were tied to time and to the list of members, and not to revocations.

**Fix.** All three depend on `revocations_checksum`. It is part of the key of a shared answer, so a server that lags cannot pass an old one on either.

**Test.** `AnswerExchangeTest.NoAnswerOutlastsARevocation`. The maps and finished steps have no test of their own for a revocation that removes no
member.

**Cost.** Answers and maps are computed again after a revocation.
