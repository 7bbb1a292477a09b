# A barred server computed side runs, and their steps had no mark

**Found by.** An independent tester of the core (a model).

**How it showed.** A branch with a share, submitted after the bar, differed from `evolve`. The barred server had computed its first two or three steps.

**Cause.** The balancer knew a barred server only as draining, like the holders that a small side run had not chosen. It could become the owner of a slice, and disputes about it were ignored.

**Fix.** A faulty server is distrusted (`ServerTraits`). It owns a slice only in an opening plan, and only if nobody else holds it. A backup takes over in the next plan, and the planner refuses any computed step that has a distrusted owner. Replays use the same planner.

**Test.** `test_a_barred_server_computes_no_side_run` in `tests/cluster/test_what_a_faulty_server_computed.py`. On 0.6 a branch has wrong digests in it. In the tester's script all 20 branches were right.

**Cost.** None was seen.
