# A barred server got work again when sound servers left

**Found by.** An independent review of the first fixes.

**How it showed.** An independent review tried [the fix for known wrong forces](known-wrong-forces-go-on.md) together with removals. In two cases a barred server computed again, and its wrong steps were committed with no new alert.

1. Two of five servers were barred, and a sound one was removed.
2. One of three servers was barred, a second was being removed, and the third crashed.

**The cause.** Bars on half of the pool are taken for the work of a hostile leader and are ignored, but a removal could make true bars that many. An audit that such a server then failed changed nothing, as it was barred already.
In the second case, the balancer saw a barred server and a departing one alike as draining. When all servers are draining, it gives work to all.

**The fix.** The append that takes a member off the list also turns the bars that would be too many into failed audits. The run waits for those servers and says so. A server whose bar is ignored can fail an audit like any other.
When no other server is left to work, the sound servers that are draining do the work.

**The test.** `test_no_bar_is_lost_when_a_removal_leaves_half_of_the_pool_barred` and `test_a_barred_server_gets_no_work_when_the_only_sound_one_is_leaving`, in `tests/cluster/test_bad_hardware.py`.

**The cost.** After such a removal the run waits until the operator stops, removes or pardons the server that the status names.
