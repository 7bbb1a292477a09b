# A browser's exception for a server's certificate lapsed

**Found by.** An independent tester of the clients (a model), in 0b7dbf46.

**How it shows.** A server makes a new certificate at each start and every six hours, and Chromium's exception is for one certificate. So the page says "No server answers" in a healthy pool. Behind `run --listen`, each server shows its own certificate at the one URL, so the warning returns.

**The fix.** HTTPS now has a key and a certificate of its own, which a server keeps for two thirds of their lifetime. It replaces them sooner if they are damaged, or if its hosts or its invitation have changed.
The servers of one `run --listen` share them through `--https-dir`, and replace them when the server or the lab that made them is revoked. The certificate for links between servers is renewed as before.

**The cost.** A browser still asks again every 20 days, unless `--certificate-lifetime` is longer. A server that cannot write the file shows its newest certificate, as before.

**The tests.** `tests/cluster/test_certificates_for_browsers.py`, which fails without the fix. We did not try a real browser again.
