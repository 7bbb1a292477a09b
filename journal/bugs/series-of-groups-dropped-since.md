# `follow` dropped `since` from a series of groups

**Found by.** An independent tester of answers (a model).

**How it showed.** The order said `since=10`, and the rows were about step 0.

**Cause.** The parameter was taken to be meant only for finding the followed group.

**Fix.** The query `groups` keeps it.

**Test.** `test_the_step_since_is_replayed_if_it_has_gone` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** Such a series of 0.6 keeps its wrong rows until it is deleted and ordered again.
