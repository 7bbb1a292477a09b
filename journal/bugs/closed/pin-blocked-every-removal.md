# A researcher's pin blocked `remove` for as long as it lasted

**Found by.** An independent tester of storage (a model).

**How it showed.** A researcher ordered a series over past steps, and then pinned its last step. In an idle pool, `remove` had not ended after 200 s.

**The cause.** A finished replay keeps its whole range of steps while anything holds its last one, and a removal waited for every such range to expire.

**The fix.** A removal does not wait for the range of a replay that has stopped. Clients read those steps only through pins, which are repaired.

**The test.** `test_a_pin_on_the_last_step_of_a_series_does_not_hold_up_a_removal` in `tests/cluster/test_honest_departures.py`.
