# Python's `submit` hid the warning about a marked file

**Found by.** An independent tester of the clients (a model).

**How it showed.** A run from the export of an unconfirmed step started without a word. Notes about units and h were lost too.

**The cause.** The package passed on only those lines of the log that named its own temporary file.

**The fix.** `submit --json` prints the notes. The package logs them as warnings, and raises a `DoubtWarning` for a marked file.

**The test.** `test_the_notes_about_an_input_reach_the_user` in `tests/python/test_what_is_asked.py`.

**The cost.** None.
