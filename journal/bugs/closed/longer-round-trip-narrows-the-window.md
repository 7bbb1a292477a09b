# A link whose round trip grew stayed slow for minutes

**Found by.** An independent tester of [the send window](../open/full-uplinks-look-like-silence.md), which caused it.

**How it showed.** Four servers ran a million particles, their round trip rose from 10 to 250 ms, and a worker was killed. In seven paired
runs, 2 to 12 steps came in the next half minute, against 18 to 40 with version 0.3.0. At a constant 250 ms the two were alike. Nothing was
lost.

**Cause.** The window went by the shortest round trip that the kernel had seen in five minutes. A link that had become longer therefore
always seemed to have a queue, and its window shrank.

**Fix.** A link with a full window and a round trip that stays long is put to a trial. It is drained, and its next bytes are timed. If they
take most of that round trip, the window goes by it, until the link is quicker again.

A queue that other links keep full passes the trial too. A first version, which tried every long round trip, therefore widened the windows
behind full uplinks, and 7 of 48 runs there had a false alarm. So a trial now comes after 2 to 4 s only if the round trip is longer than the
pool's own windows can explain, which is twice the shortest and 150 ms. For a smaller rise it comes after 30 s. With that rule, 0 of 24 runs had
a false alarm, against 1 of 24 without any trial.

**Test.** `FillsALinkAgainWhoseRoundTripHasGrown` in `send_window_test.cpp`, which fails without the fix. Two tests beside it show that a queue
is not taken for a longer path. `tests/cluster/test_longer_round_trip.py` is the case above, and is long, so it runs only on request. Its scenario gave 21,
23 and 21 steps with the fix, 10 and 13 without it, and 21 with version 0.3.0.

**Cost.** A trial holds back a link's bulk data for one round trip, at most every 2 s. After a small rise, a link is slower than it could be
for half a minute. The rule for silences still goes by the kernel's shortest round trip, so for five minutes after a rise, a server that hangs is
noticed up to 1.5 s later.
