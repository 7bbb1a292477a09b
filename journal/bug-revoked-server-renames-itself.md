# A revoked server gets tokens again under a new name (open)

**Found by.** An independent tester of the fixes to revocation.

**How it shows.** After `revoke server x`, the thief uses the lab's expired invitation to sign a certificate for the same host with another name. No server accepts it.
But the command line and the Python package send it their token if they are given its URL, even with `pool.pem.revoked`.

**Cause.** Clients compare the list with the name in the certificate, which the thief chooses.

**What is left.** No fix has been tried. The list could also hold the revoked server's host, which changes its format and both clients. Until then, stop using the URL, or revoke the whole lab, whose name the thief cannot choose.

**Test.** `tests/known_issues/test_revoked_server_under_a_new_name.py`.
