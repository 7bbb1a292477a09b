# `query` took a cut header for a whole, empty answer

**Found by.** An independent tester of the clients (a model).

**How it showed.** The connection closed within the header. The command exited with 0, and replaced a good file by an empty one.

**The cause.** libcurl lets the end of the connection end a header.

**The fix.** The client of all commands requires the end of the header, and for a success also a length or chunks.

**The test.** `test_an_answer_that_is_cut_within_its_header_replaces_no_file` in `tests/cli/test_query_answers.py`.

**The cost.** A proxy that ends its answers only by closing the connection cannot be used. The Python package refused those already.
