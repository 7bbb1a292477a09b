# A signed read, upload or `trust-disks` counts once on each server (open)

**Found by.** An independent reviewer of the promises (a model), in 0b7dbf46.

**How it shows.** P97 says that a signature is accepted once. That holds for commands, since the leader lists their signatures. Other requests are judged by the server that gets them, so a hostile member can repeat one on each other server for five minutes.

**What was weighed.** No fix was built. A common list of signatures needs a leader, and `trust-disks` and the reads of `revoke` must work without one. A signature could name its server, but a client that is given a URL knows no name.
If it signs the URL, a server behind a proxy cannot tell its own from another's. If the server refuses only other members' URLs, a hostile member can list the proxy's URL as its own, and so stop its revocation there. If the client asks the server for its name,
a hostile one gives a victim's, refuses the request, and gets a fresh signature for the next victim with each retry.

**The test.** `tests/known_issues/test_repeated_signatures.py`.
