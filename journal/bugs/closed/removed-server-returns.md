# A removed server came back by itself

**Found by.** An independent review of 951aeee.

**How it showed.** A server whose clock had been fast at its start ignored its removal, and the next leader enrolled it again.

**Cause.** The server compared the order's date with that of its start, and signed a freshly dated enrolment whenever it asked to join.

**Fix.** An enrolment names the last removal of that name, and only a process that has not yet taken part takes note of one. So a removed process
stays out whatever its clock says. It works out its start from the present date, and exits once that is right.

**Test.** `tests/cluster/test_wrong_clocks.py`.

**Cost.** A new field in the order to leave. A server that was removed while it was cut off exits when the cut heals, where it used to be enrolled
again.
