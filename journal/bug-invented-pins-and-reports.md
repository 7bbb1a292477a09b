# Invented pins lasted a day after a revocation, and a false report of skipped snapshots for good

**Found by.** A developer, who looked for other unsigned entries like the [invented bars](bug-invented-bars.md).

**How it showed.** A hostile leader wrote pins for owners that have no token, with a term of 20 hours. They outlasted its revocation and counted against the pool's number of pins, and no token could release them. A false
alert about skipped snapshots could not be withdrawn at all.

**Cause.** The rebuilding of the configuration did not look at a pin's owner, and allowed the term of a day that only version 0.1 had. The alert is a note, and `pardon --all` withdrew only the ordinary alerts.

**Fix.** The rebuilding releases every pin whose owner has no token in force, with the usual notice, and cuts the others to the hour that a client may ask for. `pardon --all` also erases that note. The leader then treats snapshots that
were truly skipped like lost ones: it writes them, or raises an alert.

**Test.** `test_pins_that_no_token_can_have_asked_for_end_with_the_revocation` and `test_a_false_report_of_skipped_snapshots_can_be_withdrawn`, which fail on 0.3.0.

**Cost.** None. A pool that version 0.1 founded keeps the old rule for pins, since it may have true ones of both kinds.
