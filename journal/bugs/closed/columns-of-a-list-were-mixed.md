# The columns of a list were mixed, and exact IDs in floating point were refused

**Found by.** An independent tester of inputs and libraries (a model), in release 0.7.

**How it shows.** Fifty IDs with row numbers beside them selected 99 particles. IDs as `numpy.savetxt` writes them were "not a whole number", and a list in UTF-16 or NPY got a garbled message.

**The cause.** A server took a body's numbers whatever their lines. Only the command line checked the lines, and only for `field` on one step. Python flattened any array.

**The fix.** One reader, `src/query/answers/lists.cpp`, serves the routes, series and the command line. Python checks the shapes and the precision of its arrays, which text does not show.

- A table with other columns is refused. We could have guessed which column holds the IDs, but row numbers are valid IDs too. IDs that are wrapped over several lines look like a table, so they are now refused unless they are in brackets.
- That a number is whole does not show that it is exact: a spreadsheet saves 1099511627777 as 1.09951E+12. So the digits must reach the units, and the number must be below 2^53.
- Our first reader took a spreadsheet's `#DIV/0!` for a comment, and dropped its row in silence. A trial of resaved lists found that, and such cells are refused.
- A series now stores its list on one line. Those that older releases have stored keep their meaning.

**What no reader can decide.** A table of a single row reads as a list. So does a title that is a number, such as the `0` that pandas gives an unnamed column. Text does not show that an ID was once a `float32`.

**The test.** `tests/python/test_lists_of_ids_and_points.py`.
