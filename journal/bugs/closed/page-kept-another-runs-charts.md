# The page kept one run's charts under another run's name

**Found by.** An independent review of 951aeee.

**How it showed.** The page turned to a second run while `history` was refused, and went on showing the first run's energy error and charts. They also
stayed after the last run was deleted.

**The cause.** The charts, the ruler and the colour bar changed only when an answer came. The phases were averaged over both runs.

**The fix.** All are emptied when the run's ID changes, and an answer about a run that is no longer shown is dropped.

**The test.** `test_nothing_of_one_run_stays_under_the_name_of_another` in `tests/page/test_page.py`.

**The cost.** None.
