# A 503 from a server that was out of touch named no run (fixed)

**Found by.** An independent tester of the clients.

**How it showed.** Of 297 answers with status 503 in two records, 258 had neither `Driftwell-Run` nor `Driftwell-Run-Id`. The promise is
that every refusal has them.

**Cause.** The check that the server's view is fresh came before the run was looked up.

**Fix.** At first the refusal named the run only if the request gave its ID, since a guess would tie the client to a run that may have been replaced. But clients stay with the ID, and not with the name.
So a server that is out of touch now gives the name as it last knew it, and holds back only an ID that it would have to guess.

The HTTP server turns some requests away before any handler runs, as for their token or their rate. It now asks the route for the headers of such a refusal.
A caller without a valid token gets back only the name or the ID that it gave, so it learns nothing about the pool's runs.

**Tests.** `tests/cluster/test_true_refusals.py`, which fails on 0.5.0.
