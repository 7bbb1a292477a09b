# `groups` and a query about one group waited for each other

**Found by.** An independent tester of the claims of memory (a model), in four of four trials. No release had it.

**How it showed.** On a server with 200 MB, one client asked for `groups`, and another for a large picture of one group. Both got a 429 after 10 s.

**The cause.** The picture claimed its memory and then waited for the shared catalogue, whose errands waited for that memory.

**The fix.** An answer holds up no errand while it waits for its groups. One errand may then run beside it, as its own could before.

**The test.** `AnAnswerThatAwaitsACatalogueHoldsUpNoErrandOfAnotherRequest` in `src/query/answers/answer_memory_test.cpp`.
