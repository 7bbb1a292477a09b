# A revoked server can enrol again under another name while its invitation is valid (open)

**Found by.** An independent check of the promises. [The security guide](../docs/security.md) has always warned of it.

**How it shows.** After `revoke server x`, a server that is started with x's copy of the invitation and the name y becomes a member, and clients send it their tokens.

**The cause.** The revocation names the server, and not the invitation that it holds.

**Why it is open.** No fix has been written. A revocation could end that invitation early. But all of a lab's machines share it, so the pool cannot tell the thief from a sound machine that is new or has been installed again, and would refuse both.
Nor would that stop a thief who has enrolled a second name before the revocation. A whole fix needs an invitation for each machine. Until then, revoke the lab, and invite its sound machines under a new lab name.

**The test.** `tests/known_issues/test_return_under_another_name.py`, which is expected to fail.
