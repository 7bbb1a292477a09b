# `revoke token` said that a token did not exist, and left it in force

**Found by.** An independent review of 951aeee.

**How it showed.** The first server in the operator's folder had been away when the token was issued. The command ended with status 2, and the token
went on working.

**The cause.** The command believed the first server's list of records, however old.

**The fix.** If that list lacks the name, the command asks every member, which needs no leader. It says that there is no such token only after a
server has made sure that it knows all committed records. `token`, the list of tokens, `runs`, and the commands that read the cluster configuration
before they change it now ask for such a current view too.

**The test.** `test_a_token_is_revoked_although_the_first_server_never_knew_it` in `tests/cluster/test_cut_off_server.py`.

**The cost.** These commands wait for a read barrier, and need a leader.
