# `query --out` wrote JSON or PNG into a file named `.h5`

**Found by.** An independent tester (a model).

**How it showed.** `profile`, `tracks`, `series` and `projection` did so with status 0, and `series --no-wait` wrote JSON into a `.npz`.

**The cause.** The command knew only `.hdf5` as a name of HDF5, and never looked at what it had written.

**The fix.** One table gives each ending its format and its first bytes. An answer that begins otherwise is refused before the file gets its name.

**The cost.** None.

**The test.** `test_no_answer_is_saved_under_the_name_of_another_format` in `tests/cli/test_query_answers.py`.
