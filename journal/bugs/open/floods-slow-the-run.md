# Floods left the run under four fifths of its pace

**Found by.** [Our own measurements](../../decisions/metering-requests.md), which an independent review of 951aeee counted as a broken promise.

**How it showed.** Connections that hang up at once left 63 to 68% of the pace on quiet machines. On crowded ones, some floods of requests left about 77%.

**Cause.** The meter can make a request wait, but a connection has been accepted before the meter sees it, and that costs CPU time.

**Fix.** While 384 connections of one address are waiting, a socket filter has the kernel drop that address's attempts to connect. They used to be accepted and closed. The filter needs no privilege, and leaves open
connections and other addresses alone. In one run of `bench/floods.py`'s hang-ups on a crowded machine, the thread that serves connections took 36% of a core before, and 4% now. That client
waits when its connection is dropped, and one that does not wait still costs the kernel something. The pace was not measured again.

**What is left, and why it stays.** Each address has its own account, so a flood from many addresses is accepted as before, and the filter holds only 32. One account for all strangers would let such a flood shut out the operator, who is a
stranger too until the first request has been read. A server that accepts only a share of a flood accepts that same share of the operator's attempts from a new address, and a revocation must reach
every server directly. Only a cheaper connection would serve both. One costs about 66 µs on a crowded machine, where the test allows 20, and a profile shows no function that takes more than about 5% of all samples. The floods of requests that left 77% were not measured again, and their cause is not known.

**Test.** `tests/cluster/test_floods_of_connections.py`. The case that is left is in `tests/known_issues/test_floods_from_many_addresses.py`.

**Cost.** A client that shares its address with a flood now waits for its connection, where it used to be cut off at once.
