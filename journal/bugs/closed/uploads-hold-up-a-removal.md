# Uploads went to a server that was being removed

**Found by.** An independent tester of the core.

**How it showed.** While a small file was submitted every 20 s, `remove` had not ended after 150 s. One of each upload's three copies was also on the disk that was about to go.

**The cause.** `submit` passed over a server only in the last moment of its removal. Each new run had recent steps on it, for which the removal waited 45 s more.

**The fix.** `submit` also passes over servers that the status shows as draining.

**The test.** `test_an_upload_passes_over_a_server_that_is_being_removed` in `tests/cluster/test_removal.py`.

**The cost.** One more request for each upload.
