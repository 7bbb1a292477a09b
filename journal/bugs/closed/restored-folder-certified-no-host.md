# A restored folder certified no host

**Found by.** An independent tester of the operator's tools (a model). Our own [certificates for hosts](lab-poses-as-any-host.md) had caused it.

**How it showed.** The operator restored a copy of the pool's folder from before an invitation. `status`, `token` and `submit` then never certified that lab's servers, and HTTPS clients refused them.

**The cause.** Those commands visited only the labs that the folder listed as invited without hosts.

**The fix.** If a member with an HTTPS URL is of another lab, they also read the labs' certificates from the cluster configuration.

**The test.** `test_a_copy_of_the_folder_from_before_the_invitation_certifies_the_host_too`.

**The cost.** Each of those commands makes up to two more requests.
