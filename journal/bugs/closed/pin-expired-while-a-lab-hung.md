# Python lost a pinned step while one lab hung

**Found by.** An independent tester of the clients.

**How it showed.** A script had connected through the three servers of its own lab, and that lab hung. The pool was well, but the next query inside `with run.pin()` raised `StepGone`.

**The cause.** The package doubled its patience after each silent server, in case the query was slow. Three hung servers cost 105 s, which is longer than a pin.

**The fix.** After a silence it looks for a sign of life, and doubles its patience only if there is one. Once a server has hung, the others are tried in a random order, and each gets the query only after a sign of life.

**The test.** `test_hung_servers_do_not_make_it_more_patient_but_a_slow_query_does`.

**The cost.** The first hung server takes 3 s longer, and each further one takes 3 s.
