# `query field --points` misread a table that had not three columns

**Found by.** An independent tester of the fixes (a model).

**How it showed.** Six lines of an index and three coordinates gave eight potentials at scrambled points.

**The cause.** The file was sent as it was, and a server takes the numbers three at a time.

**The fix.** The command refuses a table unless each line has three numbers. A single line or column is still a plain list. A file of IDs may have any layout, so an index column there cannot be told.

**The test.** The test of `field` in `tests/python/test_potential_for_other_tools.py`.
