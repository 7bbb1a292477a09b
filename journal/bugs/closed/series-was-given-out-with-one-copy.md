# A series was given out as whole while one server had it

**Found by.** A developer (a model), with `driftwell_sim --files --seed 5220260` at a8da98fd.

**How it showed.** A client had received all rows of a series. A removal then ended with those rows on one server, where two are promised.

**The cause.** A server answered with 200 as soon as it had all rows, even if it had just computed them. The series' keepers are named only later, once a second server has copied the rows. In that seed the next servers in line had just had full disks, and rested for a minute. A removal looked only at named keepers.

**The fix.** A series is given out only once two servers have synced it, or one in a pool that has no second. A server that leaves with all rows of a series counts as its keeper, whether it has been named or not.

**The test.** `test_a_series_is_given_out_only_when_two_servers_have_it` in `tests/cluster/test_series_lose_nothing.py`. The second rule has no test of its own: the simulator checks it after every removal under `--files`, but the fix gives that seed another history.

**The cost.** A client that asks the computing server gets its series about a second later. While no second server can store rows it gets a 503, and `partial=true` gives them.

**Wrong guesses.** Four seeds of `--small-caps` failed with the same message, for another reason. In the two that we read, a revocation had just voided all rows, and the simulator had taken the void files for copies.
