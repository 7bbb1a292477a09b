# One order of a submitter aborted every server

**Found by.** An independent tester of permissions (a model).

**How it showed.** The order had a model that did not fit the grid in its physics. All servers aborted with `std::bad_optional_access`, and did so again at each restart.

**Cause.** Making the particles took the value of an empty `optional`, and the jobs of a run caught only our own `Error`. A run could also fail only after a commit, so a caught error at step 0 would have ended epoch after epoch.

**Fix.** A particle off the grid throws `OffGridError`, which fails the run even at its first step. Any `std::exception` from a run's jobs, plans, messages or reports now ends only its stint.
If the same error comes back, the run rests between tries and fails at the tenth (`src/cluster/driver/setbacks.h`).

**Test.** The first test of `tests/cluster/test_runs_fail_alone.py`, for the active run and for a side run, and `setbacks_test.cpp`. On 0.6 the servers die in it. The tester's script passes. No system test throws other kinds of exception.

**Cost.** A failed assertion of our own still ends the server, as it should. A run that one server's error has failed needs a `resume`.
