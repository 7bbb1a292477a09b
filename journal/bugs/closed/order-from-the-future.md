# An order that was signed with a fast clock could not be undone

**Found by.** An independent review of 951aeee.

**How it showed.** After a `pause` that was signed a year ahead, the run could not be resumed. After such a `remove`, the server could not join again.

**Cause.** Orders, and enrolments against removals, were ranked by their dates.

**Fix.** An order has a serial number, which the command line sets above that of the last order if the date does not. An enrolment names the removal
that it follows, and has no date.

**Test.** `tests/cluster/test_wrong_clocks.py`.

**Cost.** A new field in a command. These commands read the configuration first.
