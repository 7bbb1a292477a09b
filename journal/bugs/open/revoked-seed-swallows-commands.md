# A revoked seed went on taking commands and tokens

**Found by.** An independent review of 951aeee.

**How it showed.** The revoked lab's machine answered "done" to `revoke token`, which ended with status 0 and did nothing. Over HTTPS the command line
accepted its certificate and sent it a token.

**Cause.** The seeds in the pool's folder never changed, and no client knew of revocations.

**Fix.** `revoke` and `remove` replace such seeds with other members. `revoke` first lists the lab or server beside the pool's certificate, and the
command line refuses its certificate before it sends a request. So a hostile seed cannot swallow its own revocation over HTTPS either.

The Python package reads the same list, and checks a certificate before it sends anything. It and the live page also kept every URL that a status had ever listed, and fell back on a
revoked server by themselves. They now forget a server that a status no longer lists.

**What is left, and why it stays.** A client that starts from a revoked server's URL, and has nothing but the pool's certificate, sends it the token. No fix is possible for that client: all that it has
and sees is the same as before the revocation. The revoked server still has its key, and can ignore the revocation, so
it can repeat whatever it did to earn the token the day before. Asking another server first would not help, since the client learns of the others from this one. Certificates that the operator must renew would only limit the
time, and would stop the pool whenever the operator is away. A browser cannot be given the list.

Two other designs were considered. A server could show a recent statement of another lab's server that it is still a member. But a client must also accept a pool of one lab, and one of an older version, and the revoked server
can claim to be either. Or a client could prove that it has its token without sending it. But a revoked server knows the tokens' hashes, so that takes a key pair for each researcher, and `Authorization: Bearer` must go on working for `curl` and browsers.

**Test.** `tests/cluster/test_revoked_seed.py`. The case that is left is in `tests/known_issues/test_tokens_for_a_revoked_server.py`.

**Cost.** The pool's folder has a new file, and a seed there may have a URL.
