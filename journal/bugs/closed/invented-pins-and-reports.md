# Invented pins lasted a day after a revocation, and a false report of skipped snapshots for good

**Found by.** A developer, who looked for other unsigned entries like the [invented bars](invented-bars.md).

**How it showed.** A hostile leader wrote pins for owners that have no token, with a term of 20 hours. They outlasted its revocation and counted against the pool's number of pins, and no token could release them. A false
alert about skipped snapshots could not be withdrawn at all.

**Cause.** The rebuilding of the configuration did not look at a pin's owner, and allowed the term of a day that only version 0.1 had. The alert is a note, and `pardon --all` withdrew only the ordinary alerts.

**Fix.** `pardon --all` now also erases that note. The leader then treats snapshots that
were truly skipped like lost ones: it writes them, or raises an alert.

The rebuilding releases every pin whose owner has no token in force, with the usual notice, and cuts the others to the hour that a client may ask for. This was once undone, because the simulator's researchers had no tokens. They have them now.

**Why no true pin ends.** An honest leader grants a pin only to a token that it knows. The token's signed record is committed before anybody gets the secret, and no server accepts a configuration that drops such a record. A hostile leader
may have kept a record out of the configuration, so the records that the rebuilding server has been told directly count too. Such a leader could also have ended the pin itself, and `revoke` [restores those pins](../open/false-steps-outlast-a-revocation.md).
A pool that version 0.1 founded keeps the old rule, since its tokens are not signed and its pins may last a day.

**Tests.** `test_a_false_report_of_skipped_snapshots_can_be_withdrawn`, which fails on 0.3.0, and `test_pins_that_no_token_can_have_asked_for_end_with_the_revocation`, which fails on 0.4.0.

**What is left.** [Pins in the name of a true token](../open/pin-memory-fills-up.md) last for up to an hour.
