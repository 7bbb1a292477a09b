# Any lab could pose as any host

**Found by.** The guide to security listed it, and an independent review of 951aeee counted it as a bug.

**How it showed.** A lab signed a certificate for another lab's host, or for any site at all. A client that trusted the pool's certificate accepted it, and sent its token.

**Cause.** A lab signs its servers' certificates, so that nothing has to be online, and nothing said which hosts are the lab's.

**Fix.** `invite --hosts` writes the lab's domains and ranges of addresses into its certificate, as X.509 name constraints. Every TLS client applies those, browsers too. A server whose address
lies outside them does not start, and says why.

OpenSSL does not apply the constraints to a common name without a dot, so a lab could still pose as `localhost` or `node1` with a certificate that lists no hosts. The command line and the Python package now refuse
such a certificate, as browsers do.

**What is left.** An invitation without `--hosts` is as before, and so are all that exist already. No default can mend that. The documented commands invite a lab without
naming its hosts, and its servers must then be accepted on whichever host they run. That may be a machine which another lab uses too. So the certificate that a client must accept from an honest lab is the very one
that it should refuse from an impostor. Nor can an invitation exclude the hosts that other labs use already, since labs do share machines, as in every pool that `driftwell run` starts. Only a compulsory flag would help, and it would break those commands and leave the old invitations as they are. `curl` still goes by a common name, so give it full domain names.

**Test.** `tests/cluster/test_hosts_of_labs.py`, whose case about a common name fails on 0.2.0. The case that is left is in `tests/known_issues/test_posing_as_a_host.py`.

**Cost.** A new flag.
