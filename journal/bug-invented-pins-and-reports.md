# Invented pins lasted a day after a revocation, and a false report of skipped snapshots for good (the pins are open)

**Found by.** A developer, who looked for other unsigned entries like the [invented bars](bug-invented-bars.md).

**How it showed.** A hostile leader wrote pins for owners that have no token, with a term of 20 hours. They outlasted its revocation and counted against the pool's number of pins, and no token could release them. A false
alert about skipped snapshots could not be withdrawn at all.

**Cause.** The rebuilding of the configuration did not look at a pin's owner, and allowed the term of a day that only version 0.1 had. The alert is a note, and `pardon --all` withdrew only the ordinary alerts.

**Fix.** `pardon --all` now also erases that note. The leader then treats snapshots that
were truly skipped like lost ones: it writes them, or raises an alert.

**What was tried for the pins.** The rebuilding released every pin whose owner had no token in force, and cut the others to an hour. That passed its test, but about fifty of the simulator's seeds then lost pins, since its researchers have
no tokens. The change was undone. It can be made again once the simulator issues tokens, and once it is sure that every honest pin's owner has a signed record.

**Test.** `test_a_false_report_of_skipped_snapshots_can_be_withdrawn`, which fails on 0.3.0. `tests/known_issues/test_pins_in_a_tokens_name.py` has the pins, and is expected to fail.
