# One histogram took a server beyond its `--memory`, and more in a larger pool

**Found by.** An independent review of 951aeee.

**How it showed.** On 32 servers with `--memory 1GiB`, one histogram with six means took a server from 250 MB to over 1,300 MB.

**The cause.** Each slice gives up to 14 MB of moments. A server kept the results of all its slices and of all servers beneath it before it added any, and a busy one passed them on as they were.

**The fix.** A holder scans the slices of such a query one after another, and adds each result to a running sum. In the tree, an answer of over 1 MiB waits until the server above
has room for it, which is 16 MiB or one answer. That server merges answers as they come. Sums of over 4 MiB are never passed on unmerged.
The same case now goes from 297 to 446 MB.

**The tests.** `TreeTest.AServerHoldsFewLargeAnswersAtOnceHoweverManyAreAsked` has 600 simulated servers. `test_a_histogram_with_many_moments_stays_within_the_servers_memory` has real ones.
`TreeTest.LargeAnswersCountExactlyOnceWhateverFails` adds deaths, lost and repeated packets, failed merges and short deadlines.

**The cost.** The protocol has a new call, `METHOD_TREE_TURN`. Each answer of over 1 MiB takes one more round trip, and large sums wait for a busy server. No test runs under a hard limit on memory yet.
