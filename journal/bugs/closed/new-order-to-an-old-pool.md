# One command of a newer program left a pool dead after its upgrade

**Found by.** An independent tester of the operator's tools.

**How it showed.** The operator upgraded their own program first, and gave `submit --replace` to a pool of an older version. It worked. Once
the servers had been upgraded, each of them refused the pool's own configuration, and nothing could be read or mended. A branch with another
softening did the same.

**Cause.** The old leader ignored the fields that it did not know, and stored the signed order with them. The new servers read the whole
order, and found that the configuration did not follow from it.

**Fix.** The configuration now says whether its leaders follow whole orders, and that mark cannot be taken back. A server that has not yet
seen the mark accepts a replacement that was made final, a run without the basis of its grid, and orders
that were carried out against their serial numbers, and what it has accepted stays valid. So
that this cannot happen again, a server refuses a command with a field that it does not know.
A second tester found that the digest of a branch's first step was a further such field, which is now treated alike.
So is a replacement that an old leader completed although the old run had been paused since, which kept a server out that had been upgraded early.

**Test.** `test_an_old_pool_outlasts_the_orders_of_a_newer_program` in `tests/cluster/test_live_upgrade.py`, which fails without the fix,
and `ConfigCheckTest.WhatAnOlderLeaderMadeOfANewerOrderOutlastsTheUpgrade`.

**Cost.** The configuration has a new field, and the wire version is 12. A server with an empty disk cannot tell whether a hostile leader
has made a replacement final, but the servers that have their disks can.
