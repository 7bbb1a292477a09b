# A snapshot's file got a final 404 while its holders were away

**Found by.** An independent tester of the core and one of the clients (both models), in a route that the first fixes after release 0.6 had added.

**How it showed.** While two of five servers restarted, the others answered 404 for listed files, and afterwards 200.

**The cause.** A server that passes on another's file asked only the working servers, and took an incomplete list for the truth.

**The fix.** It asks all members if the list is incomplete, and answers 503 if one is silent. A file without a receipt, which only its own server can check, is a 503 too. This costs one more listing.

**The test.** `test_a_file_whose_holders_are_away_is_not_said_to_be_gone` in `tests/cluster/test_serving_snapshots.py`.
