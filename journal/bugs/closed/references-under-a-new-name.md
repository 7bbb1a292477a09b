# A revoked server came back under a new name with its old references

**Found by.** An independent tester of the fixes to revocation. [References](server-that-missed-enrolments.md) had caused it, and it was never released.

**How it showed.** A stolen server was revoked after its invitation had expired. The thief signed a certificate with a new name for the same key, and showed the old references.
Every server let it connect. It could then stop the pool with a forged roll call, or take the lead after a crash and commit a false step.

**Cause.** A reference covered the key alone, while a revocation names a server or a lab.

**Fix.** A reference now covers the key, the name and the lab, and all three must match the certificate.

**Test.** `tests/cluster/test_references.py` and `PeerAuthorizerTest.AMembersWordCountsForOneNameAndLab`.

**Cost.** The signed text has changed. No release has written references, and a server asks for new ones at each start.
