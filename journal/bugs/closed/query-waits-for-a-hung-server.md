# `driftwell query` waited an hour for a hung server

**Found by.** An independent tester of the clients.

**How it showed.** If the chosen server hung after the command had begun, the command was silent for an hour, and tried no other.

**The cause.** A force check is silent until it is done, so every query was allowed an hour of silence. With an operator's folder, a server was chosen only once.

**The fix.** After 12 s of silence the command asks the server for its page. If that is silent for as long, the server counts as hung. With an operator's folder, every reading command then turns to the next seed. With a URL the command fails, since a token goes to no other URL.

**The test.** `tests/cli/test_query_of_a_hung_server.py`, which also shows that a slow answer is still awaited. It fails with release 0.3.0.

**The cost.** One small request for each 12 s of silence.
