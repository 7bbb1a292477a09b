# A barred server computed answers, and its rows outlasted its bar

**Found by.** A review of the code (by a model), which named it as a suspicion. A tester's first trial was undecided.

**How it showed.** With a server whose query threads round wrongly, answers about sound steps differed from those of a second pool, with no mark, even after that server was barred.

**Cause.** Queries chose their holders without a look at bars. Cached answers and the rows of series were discarded only at a revocation.

**Fix.** A barred server's copies are left out of the map of a step. It refuses shares of queries, merges no results, answers queries about particles with 503, and gives up the lead.
Each failed audit changes `distrust_checksum`, which is part of the key of every cached answer and catalogue, and of the checksum of every row.

**Test.** `test_no_answer_or_row_of_a_barred_server_is_served` in `tests/cluster/test_what_a_faulty_server_computed.py`. On 0.6 the answers stay wrong after the bar.

**Cost.** Every series is computed again after a failed audit, which may take replays. Answers that were given before the fault was caught cannot be called back. Rows that 0.6 computed beside a barred server stay until their series is deleted.

**What went wrong on the way.** The first version of the test named the wrong threads, so its server gave right answers. The test therefore first requires that they are wrong.
