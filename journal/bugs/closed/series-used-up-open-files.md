# One reader's series used up a server's open files

**Found by.** An independent tester (a model).

**How it showed.** A token ordered its 1,000 series, and fetched each from every server. With a limit of 1,024 open files, the servers gave up their work, and another token got 7 to 17 of 36 answers.

**The cause.** A server kept the file of each series open for ten minutes after its last use.

**The fix.** It keeps only the index of the rows. The file is open while a request or a computation uses it, and is read again only if its size has changed meanwhile.

**The tests.** `tests/cluster/test_series_and_open_files.py`, and `RowFileTest`.

**The cost.** Each use opens the file once more.
