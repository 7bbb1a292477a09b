# `query` wrote HDF5 into a `.csv`, and refused a list with a byte-order mark

**Found by.** An independent tester of the fixes (a model).

**How it showed.** `query particles --out x.csv` reported success, and the file was HDF5. So was `x.NPZ`. A file of IDs that began with a byte-order mark, as a spreadsheet's does, got "'1' is not a whole number".

**The cause.** Any ending that the command did not know got the query's usual format. The mark counted as part of the first number.

**The fix.** An ending that names another well-known format is refused, the case of an ending does not matter, and `.txt` gets JSON. Other endings, such as `.part`, work as before, so that scripts need no change.
A server skips a mark at the start of a list.

**The tests.** `test_a_file_has_the_format_that_its_name_promises` and the test after it, in `tests/cli/test_query_answers.py`.

**The cost.** A script that gave such a misleading name must change it.
