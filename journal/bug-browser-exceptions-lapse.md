# A browser's exception for a server's certificate lapses (open)

**Found by.** An independent tester of the clients (a model), in 0b7dbf46.

**How it shows.** A server makes a new certificate at each start and every six hours, and Chromium's exception is for one certificate. So the page says "No server answers" in a healthy pool. Behind `run --listen`, each server shows its own certificate at the one URL, so the warning returns.

**What is left to do.** No fix was tried. A server could keep its HTTPS certificate until it nears its end, and the servers of one `run` could share one.

**The test.** `tests/known_issues/test_certificates_for_browsers.py`.
