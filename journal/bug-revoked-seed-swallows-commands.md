# A revoked seed went on taking commands and tokens

**Found by.** An independent review of 951aeee.

**How it showed.** The revoked lab's machine answered "done" to `revoke token`, which ended with status 0 and did nothing. Over HTTPS the command line
accepted its certificate and sent it a token.

**Cause.** The seeds in the pool's folder never changed, and no client knew of revocations.

**Fix.** `revoke` and `remove` replace such seeds with other members. `revoke` first lists the lab or server beside the pool's certificate, and the
command line refuses its certificate before it sends a request. So a hostile seed cannot swallow its own revocation over HTTPS either. The Python
package and browsers do not read that list, so a researcher must stop using a revoked server's URL.

**Test.** `tests/cluster/test_revoked_seed.py`. The case that is left is in `tests/known_issues/test_tokens_for_a_revoked_server.py`.

**Cost.** The pool's folder has a new file, and a seed there may have a URL.
