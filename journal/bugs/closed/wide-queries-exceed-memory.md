# `nearest` and long lists of IDs took servers beyond `--memory`

**Found by.** An independent tester of [the fix for cutouts](tokens-exceed-memory.md).

**How it showed.** With `--memory 300MB`, two tokens that asked for the nearest 100,000 particles took a server to 524 MB. Sums over lists of 100,000 IDs took it to 432 MB.

**The cause.** A wide query was admitted by its CPU time and the cells of its answer. The particles that it fetched and the copies of its list counted for nothing.

**The fix.** Both now count towards its share of the memory. With six tokens the peaks are 147 and 243 MB.

**The test.** `test_wide_queries_that_hold_many_particles_stay_within_a_small_servers_memory`.

**The cost.** A small server answers such queries one at a time, and refuses more of them with a 429. Each server admits its own clients, so lists sent through very many servers at once were not tried.
