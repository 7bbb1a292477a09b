# A signed read, upload or `trust-disks` counts once on each server (open)

**Found by.** An independent reviewer of the promises (a model), in 0b7dbf46.

**How it shows.** P97 says that a signature is accepted once. That holds for commands, since the leader lists their signatures. Other requests are judged by the server that gets them, so a hostile member can repeat one on each other server for five minutes.

**What was weighed.** A common list of signatures needs a leader, and `trust-disks` and the reads of `revoke` must work without one. A signature could name its server, but a client that is given a URL knows no name.
If it signs the URL, a server behind a proxy cannot tell its own from another's. If the server refuses only other members' URLs, a hostile member can list the proxy's URL as its own, and so stop its revocation there. If the client asks the server for its name,
a hostile one gives a victim's, refuses the request, and gets a fresh signature for the next victim with each retry.

**What is fixed.** There is one thing about a server that it cannot borrow from a victim: the key that it has just proved by TLS. So the command line now signs after the handshake, and names that key. Any other server answers 401.
Release 0.6 ignores the new field, and accepts the signature as before. The cost is that a proxy which ends TLS with a copy of a server's own certificate must pass the request on to that server by HTTPS.

**What is left.** Plain HTTP proves no key. A public certificate may be a proxy's, whose key the server does not know. Servers must go on accepting clients that follow the guide of release 0.6.
A `trust-disks` is a command, which servers pass on to each other, so it cannot name one. The servers of one `run --listen` share their key.

**Why it stays.** To refuse a signature that names no server would shut out those clients, and every pool behind a proxy. A repeated `trust-disks` is refused by a server that has a leader, or that knows that the pool has acted on it.

**The tests.** `tests/cluster/test_signatures_name_their_server.py` fails without the fix. `tests/known_issues/test_repeated_signatures.py` shows what is left.
