# A plain invitation of release 0.6 or older stays valid for almost any host (open)

**Found by.** The author of [the fix for new invitations](../closed/lab-poses-as-any-host.md) (a model).

**How it shows.** A lab that such a release invited without `--hosts` can still sign a certificate for another lab's host, and a client that trusts the pool's certificate accepts it.

**Why it stays.** The pool's key has signed that invitation with no expiry, and an ordinary HTTPS client knows nothing but that key. A new invitation does not take the old one from a lab that has kept it.
If you distrust the lab, revoke it and hand out `pool.pem.revoked`, which the command line and the Python package heed. Only a new pool protects other clients.

**The test.** `tests/known_issues/test_plain_invitation_of_0_6.py`.
