# A replacement that waited for snapshots was forgotten when its new run was replaced

**Found by.** An independent tester of the fixes after release 0.6 (a model).

**How it showed.** Run b was to replace run a, which still owed snapshots. Run c then replaced b, and a stayed for good.

**The cause.** A hidden run replaces nothing, and b was hidden while its own replacement of a was waiting. That wait was new.

**The fix.** A run stays until the run that it has earned to replace is gone. `submit --replace` now also says that a run with snapshots keeps its name until the due ones are written.

**The test.** `test_a_replacement_that_waits_is_carried_out_before_it_is_itself_replaced` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** Each run of such a chain stays until the first has its snapshots. If two of them have one name, it means the older one meanwhile, as the guide says.
