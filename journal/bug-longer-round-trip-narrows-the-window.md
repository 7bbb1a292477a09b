# A link whose round trip grows stays slow for minutes (open)

**Found by.** An independent tester of [the send window](bug-full-uplinks-look-like-silence.md), which caused it.

**How it showed.** Four servers ran a million particles, their round trip rose from 10 to 250 ms, and a worker was killed. In seven paired
runs, 2 to 12 steps came in the next half minute, against 18 to 40 with version 0.3.0. At a constant 250 ms the two were alike. Nothing was
lost.

**Cause.** The window goes by the shortest round trip that the kernel has seen in five minutes. A link that has become longer therefore
always seems to have a queue, and its window shrinks.

**Fix.** None has been tried. The link should be drained now and then, and its round trip measured anew. The send window was kept, since
without it a pool with full uplinks may never advance.

**Test.** `tests/known_issues/test_longer_round_trip.py`, which is expected to fail, and does in most runs. It is long, and so runs only on
request.
