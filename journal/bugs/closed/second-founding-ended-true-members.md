# A second founding made every true member exit

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The founder returned first, on a new disk, and founded the pool again. The others, whose invitations had expired, ended
with status 2.

**Cause.** They believed the false pool's refusal, which came before any founding was compared.

**Fix.** A link's refusal names its founding. A server of another founding stays, and logs that the pool was founded twice.

**Test.** `test_a_second_founding_makes_no_true_member_exit` in `tests/cluster/test_servers_rejoin_or_say_why.py`.

**Cost.** The number is in the refusal's text, so the protocol is unchanged. A founder of 0.6 does not send it.
