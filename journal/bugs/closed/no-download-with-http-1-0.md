# Clients of HTTP/1.0 could not download

**Found by.** An independent tester of the clients.

**How it showed.** A download, or a large answer as JSON or NPZ, got 505. Some proxies speak HTTP/1.0 by default.

**The cause.** The length of these answers is not known beforehand. HTTP/1.0 has no chunks, so without a length a cut-off answer would pass for a whole one.

**The fix.** For such a client the server first goes through the answer to count its bytes, and then sends it with that length.

**The test.** `test_a_client_of_http_1_0_gets_a_download_with_its_length`. It fails with release 0.3.0.

**The cost.** For those clients alone, a download is gathered twice, and its first byte comes after the first time.
