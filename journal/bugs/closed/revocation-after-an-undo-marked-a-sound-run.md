# A second revocation marked a sound run, if the first had been undone

**Found by.** An independent tester (a model).

**How it showed.** A lab was revoked, a new run was computed, and the revocation was undone. No server of that lab came back. Revoking it again made the new run `unconfirmed`.

**The cause.** A former member was passed over only while a revocation of it stood, and the undo replaced that record.

**The fix.** The undo notes whom the revocation had shut out, and a member's next departure erases its note. The note is not signed, so it counts only beside the signed record of the undo.

**The cost.** A short note for each such member. An undo under an earlier release left none, so a revocation after that still marks all steps.

**The test.** The last of `tests/cluster/test_repeated_revocations.py`, and `ThoseThatAnUndoneRevocationHadShutOutCountAgainOnlyAfterTheirReturn`.
