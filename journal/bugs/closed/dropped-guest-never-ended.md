# A dropped guest with an expired invitation neither returned nor ended

**Found by.** An independent tester of elections and guests (a model).

**How it showed.** A guest was paused for 50 s. It then ran on for ever, and logged no reason.

**Cause.** The pool had dropped it and refused it, but a server that has taken part ignores refusals, which a hostile member could send.

**Fix.** A guest believes this one refusal if it is out of touch, and its own clock says that the invitation has expired. It ends with
status 2.

**Test.** `test_a_dropped_guest_whose_invitation_has_expired_ends_and_says_why` in `tests/cluster/test_servers_rejoin_or_say_why.py`.

**Cost.** A hostile member can end such a guest during an outage.
