# A retried command was carried out twice, and undid later ones

**Found by.** Independent testers of the clients and of recorded campaigns (models).

**How it showed.** The pool carried a command out, and its reply was lost. Before the retry, the operator saw the effect and gave another command. The retry then paused
a resumed run, brought a replaced run back, or added a deleted run again with the same ID.

**The cause.** Each attempt was signed anew, with a later date and so a higher serial number. Nothing told the leader that two attempts were one order. Also, any order
about the state of a replaced run brought that run back.

**The fix.** All attempts name one random order in their signature, and have the date of the first. The leader commits the outcome together with the effect, and answers
later attempts with it. Refusals are committed too, since an attempt that was held up could otherwise do what its sender was told had not been done. The order is in the
signature and not in the body, because servers of 0.6 refuse a body with a field that they do not know. A replaced run comes back only by an order that names its
replacement. A `trust-disks` whose reply was lost is recognised in the pool's record, and is not given again.

**The test.** `tests/cluster/test_repeated_orders.py`, all of whose cases fail on 0.6.

**The cost.** The configuration keeps about 25 bytes for each order for ten minutes, and 16 KiB of the newest messages. A refusal takes one append longer. A command that
is overtaken before it first arrives is refused. The command line of 0.6 cannot bring a replaced run back in an upgraded pool. While a server of 0.6 leads, only the
fixed date protects, and nobody checks the name of a run that comes back.
