# A submitter's own client could upload duplicate IDs

**Found by.** An independent tester of damaged data (a model).

**How it showed.** A slice with the IDs 1, 2, 2 and 4 was accepted, and its run committed steps. The command line refuses such a file, so it took a client of one's own.

**The cause.** A server checked only a slice's digest and its box. The first fix made it refuse a slice that has an ID twice. But slices are cut by place, so two of them could still share an ID, and no server need hold both.

**The fix.** The leader commits no first step that comes from slices until all of its IDs have been compared (`cluster/driver/id_check.h`). Each holder sorts the IDs of some slices, and the leader merges those lists page by page.
A run with a duplicate fails with that reason, and never has a step. This holds for the operator's runs too. A check at `submit` was weighed first, but a slice can still arrive after that order, and a server may be away.

During an upgrade, the slices that a server of 0.6 would have to list are left out, and a leader of 0.6 checks nothing.

**The tests.** Three in `tests/cluster/test_submitters_own_clients.py`, and `IdCheckTest` for the borders of pages.

**The cost.** Before the first commit of a file or a branch, each slice is read once more, and each ID crosses the leader's link as a difference of a byte or two. The first steps are computed meanwhile.
