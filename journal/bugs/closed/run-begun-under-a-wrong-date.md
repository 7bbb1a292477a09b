# A run that began under a wrong date could not be resumed

**Found by.** An independent review of 951aeee.

**How it showed.** With the right date, `driftwell run` refused a folder that was made in 1970 or a year ahead.

**Cause.** The pool's certificate was valid for 20 years from the date of its making.

**Fix.** The pool's and the labs' certificates do not expire. Servers ignore the dates in those that older versions made, so existing folders resume
too.

**Test.** `tests/cluster/test_wrong_clocks.py`.

**Cost.** None. An invitation's deadline is a field of its own.
