# Under `ulimit -v`, many waiting queries can fail the run (open)

**Found by.** An independent tester of the fix for limited address spaces (a model), in three of three trials.

**How it shows.** Three servers have 1 GiB of address space each, and one gets 96 queries at once. It answers 500 with `bad_alloc`. Once the run failed after ten quick tries, and once that server aborted in libpng. With `--memory` in place of the limit, all is well.

**The cause.** Each waiting request has a thread with a stack of 8 MiB. The server allows for about 50 threads, and nothing holds it to that. Its passing lack of memory also counts as an error of the run.

**What was tried.** Nothing yet. The threads of requests need a cap that follows the limit, or small stacks.

**The test.** `tests/known_issues/test_many_queries_in_a_limited_address_space.py`.
