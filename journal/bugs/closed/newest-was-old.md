# `newest`, and so `export`, gave an old step

**Found by.** An independent review of 951aeee.

**How it showed.** A server that had just been cut off answered `newest` with step 56 while the run rested at step 69. `export` wrote that step, and
ended with status 0.

**The cause.** The server fell back on its own view when the leader did not answer, and always did for a run that was not the active one.

**The fix.** Every route now states how fresh a view it needs (`Freshness` in `src/query/run_routes.h`), and one place enforces that. `newest` needs a
view with all that was committed when the request arrived. With the operator's folder, commands choose a server that has such a view.

**The test.** `WhatOnlyThePoolCanKnowNeverComesFromAnOldView` in `src/query/service_test.cpp`, and
`test_no_command_passes_an_old_view_off_as_the_pools` in `tests/cluster/test_cut_off_server.py`.

**The cost.** `newest` waits for a read barrier, which takes up to a quarter of a second, and gets a 503 while the pool has no leader.
