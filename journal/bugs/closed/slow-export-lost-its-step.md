# A slow export lost its step

**Found by.** An independent tester of the clients (a model).

**How it showed.** Over a link of 30 kB a second, the export of the newest step failed with a 410, with no fault.

**The cause.** The hold on the step was renewed only when a scan began.

**The fix.** It is renewed by the clock for as long as the answer is being sent. A first version used a thread of its own, which would have run outside the simulator's
virtual time.

**The test.** `SlowDownloadTest` in `src/query/service_test.cpp`.

**The cost.** A slow reader holds its step for longer.
