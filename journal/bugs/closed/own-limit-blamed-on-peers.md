# A server blamed its peers for the delays of its own limit on bandwidth

**Found by.** The full tests, in `test_equally_slow_links_do_not_drive_out_one_server_after_another`.

**How it showed.** Five servers each had `--bandwidth 500KB`. After a crash, up to five sound servers were relieved in turn for "links that
stall", and the lead changed hands. This was a remainder of [an earlier bug](sound-servers-relieved-in-turn.md), whose fix only guessed
when to disbelieve the reports.

**Cause.** A message counted as overdue from the time at which it was queued. So a server accused its peer of leaving unacknowledged what
had never been sent. Whoever had the most to send or to receive then looked guilty.

**Fix.** The time for which the owner's limit holds packets back counts against no peer. If that time is noticeable while the steps are
late, the server reports its own link as slow. The leader then gives it no slices, unless many links are as busy, and no epoch ends.

**Test.** The test named above, in `tests/cluster/test_slow_links.py`, is unchanged. With several copies of it sharing three cores, it
failed three times of six before the fix. With the fix it passed eight times of eight, with no relief at all.
`SlowLinksTest.AServerWhoseOwnLimitHoldsUpALateStepSaysSoAtOnce` checks the report.

**Cost.** While a server is held back, it notices a peer's silence as before, but not a peer's mere delays.
