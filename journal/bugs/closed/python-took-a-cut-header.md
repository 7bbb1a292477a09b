# Python took an answer that was cut within its header for a whole, empty one

**Found by.** An independent review of 951aeee.

**How it showed.** `save` returned the step's number and left a file of 0 bytes.

**The cause.** Python's HTTP client ends a header at the end of the stream, and the package accepted an answer with neither a length nor chunks.

**The fix.** Such an answer is thrown away and asked for again. `save` also writes under a fresh name now, and syncs before it renames. It used to
overwrite a file of the user's whose name ended in `.part`.

**The test.** `test_an_answer_may_be_cut_at_any_byte` and `test_saving_touches_no_other_file` in `tests/python/test_client.py`.

**The cost.** None.
