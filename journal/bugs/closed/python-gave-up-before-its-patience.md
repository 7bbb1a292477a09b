# Python gave up at once if no server had answered yet

**Found by.** An independent reviewer of the documents (a model), by reading.

**How it showed.** A script that connected while its servers were restarting got `Unavailable` after one try of each address, whatever `patience_s` was.

**The cause.** The client took a failure before the first answer for a mistyped address, though it cannot tell that from a server that is down.

**The fix.** It now tries for `patience_s`. It gives up at once only if every address has shown a certificate that is revoked or not trusted, since those servers are up.

**The cost.** A mistyped address is reported after two minutes.

**The test.** `test_patience_holds_before_the_first_answer` in `tests/python/test_client.py`.
