# The page's view turned to another run

**Found by.** An independent tester (a model).

**How it showed.** A copied address showed its step of a later run. A submit took the viewer's step, zoom and Follow away. Another run's failure was listed without its name.
There were smaller faults too: dead arrow keys, no mark of focus, `velocity=0` as on, a black picture for a step that is not kept, an empty list of servers without a majority, and unclear words about a replacement and a queued branch.

**The cause.** The page followed the default run until the viewer used the menu, which is hidden while there is one run.

**The fix.** A step, a place or a galaxy that the viewer chooses also chooses its run, and the address then has that run's ID. **Newest run** follows the default again. The status puts a run's name before its failure, unless it is about that run.

**The cost.** A screen on which somebody has zoomed no longer moves on to the next run by itself.

**The test.** `tests/page/test_a_view_stays_with_its_run.py`. No test covers the shorter wait for a step that is not kept.
