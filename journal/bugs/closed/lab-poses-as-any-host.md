# Any lab could pose as any host

**Found by.** The guide to security listed it, and an independent review of 951aeee counted it as a bug.

**How it showed.** A lab signed a certificate for another lab's host, or for any site at all. A client that trusted the pool's certificate accepted it, and sent its token.

**Cause.** A lab signs its servers' certificates, so that nothing has to be online, and nothing said which hosts are the lab's.

**The first fixes.** `invite --hosts` writes the lab's domains and ranges of addresses into its certificate, as X.509 name constraints. Every TLS client applies those, browsers too. A server whose address
lies outside them does not start, and says why.

OpenSSL does not apply the constraints to a common name without a dot, so a lab could still pose as `localhost` or `node1` with a certificate that lists no hosts. The command line and the Python package now refuse
such a certificate, as browsers do.

In 0.6, `invite` without `--hosts` asked a seed for the members, and excluded about 50 hosts of other labs. Such an invitation was still valid for hosts that joined later, which included all hosts if the labs were invited before the first start.

**What failed.** A compulsory `--hosts` breaks every script that follows the guide of 0.6, and so does a plain invitation that is simply valid for no host. A list of each host's lab beside the pool's certificate would protect only our own clients.
We concluded that no fix keeps those scripts working, since nobody has said which lab runs which host. That was wrong, because the operator's program can find it out.

**The fix.** A plain invitation is valid for no host. When a command that has the pool's folder meets such a server at the host that the pool lists for it, it signs a **host certificate** and hands it to that server. That is the lab's certificate again, for exactly that host, so any HTTPS client
accepts it, and the lists of revocations apply as before. The folder remembers each host's lab in `keys/hosts`. A host gets no certificate if another lab's member claims it, or another lab has had it and is not revoked. `status`, `token` and `submit` visit all members in this way, and other commands those that they need.
The exclusions of 0.6 are no longer written. In the first version, a lab could keep its own revocation from servers that were not certified yet, by claiming their hosts. `revoke` now ignores the claims of its subject. A member could also hold up `status` with an endless answer, so each of these requests now gets 5 s in all.
An independent tester (a model) found that a URL below the host in the server's address was reported as certified, and was not. If one of the two names lies below the other, only the URL's is now certified, and the command checks the result.

**The limits.** Like a public authority, this trusts the way from the operator's machine to a host at the first visit. A lab that can divert that connection can get a host that no other lab uses yet, and the true owner's server is then refused with a warning. `--hosts` needs no such trust.
[Plain invitations of older releases](../open/old-invitations-pose-as-hosts.md) stay as they are. `curl` still goes by a common name that has no dot, so give it full domain names.

**Test.** `test_hosts_of_labs.py` and `test_posing_as_a_host.py` in `tests/cluster`.

**Cost.** With a plain invitation, other HTTPS clients refuse a new server until the operator's next `status`, `token` or `submit`, and again after it has got a new invitation. Those commands make one TLS handshake with each such server, and take 2 s longer for every 256 that are dark.
Two labs on one host need `--hosts`. Operators have a new route.
