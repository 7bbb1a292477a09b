# A late deletion ended a series that was ordered afterwards

**Found by.** Two independent testers (models): of the clients, and of clients' records.

**How it showed.** A deletion was held up on the network, and confirmed by another server. The same series was ordered again, and the first
request then deleted it.

**Cause.** Equal requests have one ID, and a deletion named nothing else.

**Fix.** Each order has a number, which Python and the command line give with a deletion. A later order wins over any state of an earlier
one, and repeating a deletion succeeds. A request without the number is dropped if its client has hung up.

**Test.** `test_a_repeated_deletion_succeeds_and_spares_a_later_order` in `tests/cluster/test_series_lose_nothing.py`, and
`src/query/series/states_test.cpp`.

**Cost.** A new field and parameter. A server of 0.6 refuses the parameter, so new clients must delete through an upgraded one. A request
without the number that a proxy holds up can still end a later order.
