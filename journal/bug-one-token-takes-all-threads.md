# Under `ulimit -v`, one token can keep other researchers out (open)

**Found by.** An independent tester of the fixes (a model), in two of two trials. It is a regression from [the cap on threads](bugs/queries-exhausted-a-limited-address-space.md).

**How it shows.** A server has 4 GiB of address space, and one token has 30 long polls waiting there. Another token gets a 429 for the status, the metrics and sums.

**The cause.** `BlockingJobs::is_crowded` counts all researchers' threads together, and gives no token a share.

**What was tried.** Nothing. The cap stays, since without it queries could abort the server.

**The test.** `tests/known_issues/test_one_token_takes_all_threads.py`.
