# A series mixed two meanings of its numbers, or waited for a step that would not come

**Found by.** Independent testers of the fixes (models) named both as leads.

| How it showed | The cause | The fix |
|---|---|---|
| On a branch with other units, `sphere=0,0,0,5` meant kiloparsecs in the early rows and parsecs in the later ones | A query's numbers are in the units of its step | Such an order is a 400, which names the step at which to divide it |
| A series whose `since` lay beyond the run's end was `computing` for ever, and clients kept waiting | Only its last row was compared with the run's end | It is `blocked`, and says how far to extend the run |

We did not convert the numbers. A branch keeps the numbers of its first step, so the same numbers select the same particles, and the same lengths select others. A user could mean either.

**The tests.** `test_the_numbers_of_a_series_have_one_meaning` in `tests/cluster/test_branches_with_other_units.py`, and `test_a_series_whose_step_since_lies_beyond_the_end_is_blocked` in `tests/cluster/test_series_come_to_an_end.py`.

**The cost.** Such a series takes two orders. One that release 0.6 has stored keeps its rows.
