# Under `ulimit -v`, one token could keep other researchers out

**Found by.** An independent tester of the fixes (a model), in two of two trials. It was a regression from [the cap on threads](queries-exhausted-a-limited-address-space.md), and was never released.

**How it shows.** A server has 4 GiB of address space, and one token has 30 long polls waiting there. Another token gets a 429 for the status, the metrics and sums.

**The cause.** The cap counted all researchers' threads together, and gave no token a share.

**The fix.** A token gets another thread only while it holds fewer than are free. This is the dynamic threshold with which switches share a buffer (Choudhury and Hahne 1998). Of 24 threads, greedy tokens take 12, 6, 3, 2 and 1 in turn, so it takes five to keep a sixth out.
We rejected two other ways, by reasoning alone. With a fixed third for each token, three would suffice. To derive the limit on requests from the threads would also count requests that wait for their turn or send their answer, and those hold no thread.

**The cost.** A lone token gets half of the researchers' threads, which is 5 for each priority with 1 GiB. Without a limit on the address space nothing changes.

**The test.** `tests/cluster/test_tokens_share_the_threads.py`.
