# The page did not say that its run had gone

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** A replaced run gave way to another of the same name with no notice. A mistyped name in a link was called deleted, and a right one left the menu blank.

**The cause.** Only a run that was chosen in the menu was looked after, any other notice won, and the menu knew only IDs.

**The fix.** When the default run changes, the page asks whether the former one still exists. The notice names that run, and stays until it is clicked.

**The test.** `test_it_names_a_run_that_is_replaced_or_deleted` and `test_a_link_may_name_a_run` in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
