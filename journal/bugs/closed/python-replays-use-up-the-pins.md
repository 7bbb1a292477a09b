# Python's replays used up the token's pins

**Found by.** An independent tester of the clients.

**How it showed.** Sixteen threads read 100 old steps of an idle pool, as for a movie. They got 32 steps a minute, and some ended with
`Unavailable`.

**Cause.** Each replay pins its step for 60 s, and the package never released one.

**Fix.** It releases the pin by its number once the query is answered. A first fix kept the last eight, and another tester showed that eight
forked workers then still used up the pins.

**Test.** `test_a_replay_is_released_once_its_query_is_answered` in `tests/python/test_client.py`.

**Cost.** A replayed step stays for 45 s in place of 60 s, and is replayed again if it is needed later. `pin` keeps it for longer.
