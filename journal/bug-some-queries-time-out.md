# Some queries time out under the full load (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** On 80 machines, 20 of 20,916 [got no answer](why-queries-wait.md), mostly `centres` and large cutouts.
It has since [become worse](cost-of-the-fixes-to-0-6.md), for a reason that is not known. In three local working days, 43b167d3 left 78 of 8,060 queries unanswered, and 0b7dbf46 left 8 of 8,498.

**The likely causes.** All 20 ended with the client's own timeout. For the 15 of the worse day, its report blames the queues of wide, bulk and lookup work nine times, slow disks three times, and sorting or rebuilding three times.
A large cutout took 11 s at the median and 25 s at the 90th percentile, against the client's 30 s. `centres` needs several rounds of scans, and waits in the holders' queues in each.

**What was tried.** Three local servers ran 600,000 particles, while other tokens asked for `centres` without a pause. One more such query took 0.8 to 2 s without them, 3.3 s beside 12 tokens, and 13.9 and 14.7 s beside 72. None timed out.
We then gave its later rounds the urgency of small queries. It took 12.6 s beside 72 tokens, while a plain sum took 10.7 s instead of 6.5 and 8.6 s. The machine was crowded, so that shows no gain.
The change would also let wide work hold up small queries, and was undone.

Later, three servers shared one core beside a run, and each token asked once for `centres`. None timed out, in three trials with 48 tokens and 600,000 particles, or in five with 96 tokens and a million.
In two trials under `ulimit -v`, on cores that other tests crowded, 120 clients sent mixed queries for 30 s. Then 27 requests for `groups` and two for `bound` timed out, but none for `centres`. We ran no control, and made no test of that.

**What is left to do.** The queries have to become faster, and the cause of the rise has to be found.

**The test.** None, since we could not make `centres` time out on one machine.
**The test.** None. The local working day shows it, on 32 cores and in several minutes.
