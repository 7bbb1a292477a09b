# A revoked server got tokens again under a new name

**Found by.** An independent tester of the fixes to revocation.

**How it showed.** After `revoke server x`, the thief used the lab's expired invitation to sign a certificate for the same host with another name. No server accepted it.
But the command line and the Python package sent it their token if they were given its URL, even with `pool.pem.revoked`.

**Cause.** Clients compared the list with the name in the certificate, which the thief chooses.

**Fix.** `revoke server` also lists the server's hosts, with its lab and the date. At those hosts, clients refuse every invitation of that lab which had expired by then. The thief can change neither the lab nor the
deadline, since the pool has signed them. A machine that is installed again needs an invitation that has not expired, so it is not refused. If the stolen invitation is still valid, the lab must be revoked, as before.

An independent tester then found that the pool forgot the hosts of a server that was removed, so none were listed if it was revoked afterwards. A removal now leaves the server's lab, URL and address in a note of the cluster
configuration, from which `revoke` takes them. That also works if a second operator has removed it. For a server that an older version removed, nothing is known, and `revoke` still warns of that.

**Test.** `tests/cluster/test_revoked_server_under_a_new_name.py`, whose first case fails on 0.2.0, and whose second fails on 0.3.0.

**Cost.** `pool.pem.revoked` has a new kind of line, which older clients ignore. A member of that lab which moves to the revoked host needs a new invitation. Each removed server leaves about 100 bytes more in the cluster configuration.
