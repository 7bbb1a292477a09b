# A series that was deleted and ordered again kept its old rows

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The changelog says to delete a wrong series of 0.6 and order it again. A script that did both within three seconds got the wrong rows back, for good: a bound mass of 96.5 for 160.2.

**The cause.** Equal requests have one ID, and a file of rows was tied only to that. The servers remove a deleted series' file every three seconds, and only if it is still deleted then.

**The fix.** A row's checksum includes the number of its order, and a server takes no rows from one that has another order.
We did not put the number in the salt that servers compare, since a keeper of 0.6 could then share no rows with an upgraded one.

**What failed.** A tester of this fix found that a paused server went on computing for the old order, so the new one got no rows. A computation now ends with its order
(`test_a_series_goes_on_if_its_computing_server_missed_a_deletion_and_a_new_order`).

**The cost.** One optional field. A server of 0.6 still keeps its rows, so order such a series again only when all are upgraded.

**The test.** `test_a_series_that_is_ordered_again_at_once_is_computed_anew` in `tests/cluster/test_series_through_an_upgrade.py`.
