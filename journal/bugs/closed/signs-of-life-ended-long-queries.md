# Signs of life ended long queries, in a current Python and behind a reverse proxy

**Found by.** An independent review of what the code assumes (a model).

**How it showed.** Python 3.13.16 never got an answer that took over 200 s. Behind Caddy 2.6.2, every query of over 12 s got a 502.

**The cause.** A server sends `100 Continue` every 2 s. Current releases of Python take 100 of those, and older releases of Go take five. A proxy passes on its client's wish for them.

**The fix.** The package skips them itself. A request with `Via`, `Forwarded`, `X-Forwarded-For` or `X-Real-IP` gets none, and its answer has `Driftwell-Progress: none`. Python then waits for as long as that server answers its probes.
We did not cap the signs at the server, since a client would then have to take a long silence for work.

**The cost.** Behind a proxy, a client cannot tell a server whose disk hangs from one that is at work, and the proxy's own timeout must allow for the longest query. The package overrides a private method of `http.client`.

**The test.** `GivesNoSignsOfLifeToAProxyAndSaysSo`, and the second and third of `tests/python/test_ways_to_a_pool.py`.
