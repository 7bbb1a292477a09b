# Under `ulimit -v`, many waiting queries could fail the run

**Found by.** An independent tester of the fix for limited address spaces (a model), in three of three trials.

**How it shows.** Three servers have 1 GiB of address space each, and one gets 96 queries at once. It answers 500 with `bad_alloc`. Once the run failed after ten quick tries, and once that server aborted in libpng. With `--memory` in place of the limit, all is well.

**The cause.** Each waiting request has a thread with a stack of 8 MiB. The server allowed for about 50 threads, and nothing held it to that.

**The fix.** Under such a limit, the stacks of requests get an eighth of the address space, or 24 threads if that is more, and the server's memory is counted without them. The size of a stack is no longer assumed.
Each of the two priorities has half of those threads. Once three quarters of them are busy, a researcher gets a 429. An operator gets the rest, and then waits.
There is one arena of `malloc` for each GiB, since each reserves 64 MiB at a time. A lack of memory in libpng now fails only its request.

**The test.** `tests/cluster/test_many_queries_in_a_limited_address_space.py`. No test makes libpng fail.
In two further trials, 120 clients asked one of three servers for pictures, histograms, `bound`, `centres` and `groups` beside a run of 400,000 particles. It mapped at most 602 of 700 MiB, and 635 of 1,024 MiB, and the run went on.
Nearly all of those requests got a 429. On the crowded cores, every request for `groups` that was admitted [timed out](some-queries-time-out.md).

**The cost.** With 1 GiB, a server works on 9 to 18 requests of researchers at once, and at first [one token could take them all](one-token-takes-all-threads.md). Fewer arenas may slow a server with many cores, which we did not measure. Without a limit nothing changes.

**What is left.** By reading, `groups` starts up to two more threads for each other server, and those are not capped. So a pool of dozens of servers may still exhaust a small limit. A passing lack of memory still counts as an error of the run.
