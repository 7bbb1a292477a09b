# A server that started under a wrong date stayed out

**Found by.** An independent review of 951aeee.

**How it showed.** Servers that started three days fast stayed out for six hours after their clocks were set. Those that started slow exited with
status 2.

**Cause.** Certificates were valid only from two days before they were made, and were renewed by the monotonic clock.

**Fix.** Certificates are valid from 1970, and servers ignore the first date of older ones. A server renews its own whenever the wall clock has moved
six hours either way.

**Test.** `tests/cluster/test_wrong_clocks.py`.

**Cost.** None.
