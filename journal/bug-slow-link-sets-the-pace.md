# One server's slow link sets the pace of the pool

**Found by.** The work on [the unfinished redesign](the-unfinished-redesign.md).

**This bug is open.** It loses nothing, and changes no result.

**How it shows.** One of seven servers shares 10 Mbit/s between all of its links. Every step then takes several times as long, for as long as the link is slow. Replays and the restoring of lost steps slow down with it.

**The cause.** A peer is reported only when it has kept another waiting for 0.3 s, and such a link's queue holds less. A report also counts only while steps are late, and after ten slow steps the slow step is the usual one.

**What was tried.** The redesign that was not finished has a fix: each receiver measures the delay of its messages, the leader compares the links, and the next plan gives the slow party no slices. It takes about 400 lines in the channels,
the reports and the health monitor, and its own trials ended with false alarms that were not resolved. It has not been carried over.

**The test.** `tests/known_issues/test_slow_link.py`, which is expected to fail.
