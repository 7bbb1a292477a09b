# 280 waiting runs kept servers from rejoining

**Found by.** An independent tester of the core (a model).

**How it showed.** After 280 submissions with a share, a restarted server stayed `catching_up`, no other run began, and the leader logged up to 105 MB in 90 s.

**Cause.** Each waiting run had an alert. The configuration holds 256, so each evicted another, which was raised again. The configuration was therefore never settled, which joins and changes of run wait for.

**Fix.** At most 16 waiting runs of the operator, and 16 of submitters, have an alert of their own. One more counts the operator's others. Each run's status still says that it waits.

**Test.** `test_hundreds_of_waiting_runs_leave_room_for_a_restart_and_for_other_alerts` in `tests/cluster/test_runs_fail_alone.py`. On 0.6 it fails at its check of the alerts. The tester's script passes.

**Cost.** Beyond those 16, a run's status gives only its place in the queue, and not a lack of memory.
