# A killed guest rejoined with an expired invitation

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** A guest whose invitation had expired was killed, and started again 3 s later. It stayed a member, although each start needs an invitation that has not expired.

**The cause.** The pool judges the invitation only of a key that it does not list, and a silent guest stays listed for 40 s.

**The fix.** A guest that has credentials from an earlier start checks the date of its invitation itself, and ends with status 2. A check by the leader was not chosen: the list of members does not say which process was admitted, so a new leader could drive out a guest that had never stopped. A hostile guest gains nothing by skipping the check, since it could as well keep running.

**The test.** `test_a_killed_guest_needs_a_new_invitation_once_its_own_has_expired` in tests/cluster/test_servers_rejoin_or_say_why.py.

**The cost.** A guest whose own clock is past the deadline cannot start again until the clock is set. The message names the clock.
