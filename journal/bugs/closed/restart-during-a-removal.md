# A server that restarted during its removal neither ended nor rejoined

**Found by.** An independent tester of elections and guests (a model).

**How it showed.** It still ran 90 s after its removal, and logged "no majority".

**Cause.** It declined an order from before its start, and enrols anew only if it has never taken part.

**Fix.** It ends once it is out of touch and is shown a signed removal that is later than its own enrolment.

**Test.** `test_a_server_that_restarts_during_its_removal_ends_with_it` in `tests/cluster/test_servers_rejoin_or_say_why.py`.

**Cost.** It ends about 20 s after the removal.
