# A series' row named a step that was gone, and `history` did not wait

**Found by.** An independent tester (a model).

**How it showed.** A single row had `Driftwell-Step`, and that step answered 410 at once. In a run with snapshots, `history?wait=10` came back empty within 2 s.

**The cause.** The header promises the step for 30 s, but a row outlasts its step. The wait ended for news that only the answer in protobuf carries.

**The fix.** A row has the header only if its step stays anyway. The wait in JSON ends for a change of the default run only if the request names no run, and never for snapshots.

**The cost.** A program must take an old row's step from its body or its own request.

**The test.** `test_a_row_names_its_step_in_the_header_only_if_that_stays`, `test_snapshots_do_not_end_the_wait_for_a_commit`, and `AHistoryOfANamedRunWaitsThroughAChangeOfTheDefault`.
