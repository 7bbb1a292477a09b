# Python's replays used up the token's pins

**Found by.** An independent tester of the clients.

**How it showed.** Sixteen threads read 100 old steps of an idle pool, as for a movie. They got 32 steps a minute, and some ended with
`Unavailable`.

**Cause.** Each replay pins its step for 60 s, and the package never released one.

**Fix.** It keeps the pins of its last eight replays, and releases older ones by their numbers. A step that is needed again is replayed
again.

**Test.** `test_only_the_last_few_replays_stay_pinned` in `tests/python/test_client.py`.
