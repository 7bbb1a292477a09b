# The reader of lists knew words, and no cells

**Found by.** An independent tester (a model), in release 0.8.

**How it showed.** The rows `8,,`, `9,,` and `10,,` became the one point (8, 9, 10). The title `Particle ID` was refused.

**The cause.** The reader split at every separator at once, and dropped what was empty.

**The fix.** It follows the cells. A value after an empty cell is refused, and so is a row that has an empty cell and lacks values. Empty cells after a whole row are still accepted, since spreadsheets write them. The title of a lone column is one cell, whatever words it has.
A second tester found that a quoted empty cell between tabs was still passed over, which is mended. Two tabs in a row cannot be told from alignment, so they count as one.

**The test.** `tests/python/test_lists_of_ids_and_points.py`.
