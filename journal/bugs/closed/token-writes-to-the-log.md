# A researcher's token could fill the log, and forge its lines

**Found by.** An independent review of 951aeee.

**How it showed.** A snapshot's name of 50,000 characters gave a 500 and was logged as it came, line breaks included. One connection wrote 150 MB in 5 s.

**The cause.** The name went to the file system unchecked, and the log took any text as often as it was given.

**The fix.** A name that no snapshot can have gets a 404. For all other cases, the server's log escapes control characters and cuts each message at 16 KiB,
and failed requests add one line a second at most.

**The tests.** `test_a_token_cannot_write_to_the_log` and the tests of `LogFormat`.

**The cost.** Of a burst of failed requests, only the first one's message is logged, and the next line counts the others.
