# Any lab could pose as any host

**Found by.** The guide to security listed it, and an independent review of 951aeee counted it as a bug.

**How it showed.** A lab signed a certificate for another lab's host, or for any site at all. A client that trusted the pool's certificate accepted it, and sent its token.

**Cause.** A lab signs its servers' certificates, so that nothing has to be online, and nothing said which hosts are the lab's.

**Fix.** `invite --hosts` writes the lab's domains and ranges of addresses into its certificate, as X.509 name constraints. Every TLS client applies those, browsers too. A server whose address
lies outside them does not start, and says why.

OpenSSL does not apply the constraints to a common name without a dot, so a lab could still pose as `localhost` or `node1` with a certificate that lists no hosts. The command line and the Python package now refuse
such a certificate, as browsers do.

Since 0.6, `invite` without `--hosts` asks a seed for the members, and excludes the hosts of other labs. The seeds come first, since the certificate has room for about 50. Labs may share a machine, so a server on an excluded host
still joins. It leaves that host out of its certificate, and warns. `127.0.0.1` and `localhost` are never excluded.

**What is left.** Such an invitation is valid for hosts that join later, which includes all hosts if the labs are invited before the first start. At that time nobody has said which lab will run which host, and a
standard TLS client knows only what the pool's key has signed. We weighed two more cures. A compulsory `--hosts` breaks the documented commands. A list of each host's lab beside the pool's certificate
would protect only our own clients, and would refuse a machine that has changed hands. `curl` still goes by a common name, so give it full domain names.

**What was tried since.** We wrote an `invite` that asks for `--hosts` unless the pool is on one machine, with `--hosts any` as a waiver. That would close the hole for new invitations. It was withdrawn untested, since scripts that follow the guide of 0.6 would fail.
We then traced what would follow if a plain invitation were simply valid for no other machine. Off loopback a server speaks HTTPS by default. Uploads, tokens and revocations go to each member's URL, and Prometheus scrapes each with an ordinary client.
All of those would fail, and later than a refusal does. An ordinary client cannot tell a lab's true later host from a false one, so no fix keeps every such script working.

**Test.** `test_hosts_of_labs.py` and `test_posing_as_a_host.py` in `tests/cluster`. The case that is left is in `tests/known_issues/test_posing_as_a_later_host.py`.

**Cost.** A new flag.
