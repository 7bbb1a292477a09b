# Any lab could pose as any host

**Found by.** The guide to security listed it, and an independent review of 951aeee counted it as a bug.

**How it showed.** A lab signed a certificate for another lab's host, or for any site at all. A client that trusted the pool's certificate accepted it, and sent its token.

**Cause.** A lab signs its servers' certificates, so that nothing has to be online, and nothing said which hosts are the lab's.

**Fix.** `invite --hosts` writes the lab's domains and ranges of addresses into its certificate, as X.509 name constraints. Every TLS client applies those, browsers too. A server whose address
lies outside them does not start, and says why.

**What is left.** An invitation without `--hosts` is as before, and so are all that exist already. Only the operator knows a lab's hosts, and `invite` needs no live pool, so there is no safe default.
Making the flag compulsory would break the documented commands, and leave the old invitations as they are. OpenSSL does not apply the constraints to a name without a dot in a certificate's subject, so use full domain names.

**Test.** `tests/cluster/test_hosts_of_labs.py`. The case that is left is in `tests/known_issues/test_posing_as_a_host.py`.

**Cost.** A new flag.
