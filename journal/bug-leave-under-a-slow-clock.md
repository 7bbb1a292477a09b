# Under an operator's slow clock, `leave` can succeed while its server stays

**Found by.** An independent tester of the core (a model), by reading. `tests/known_issues/test_leave_under_a_slow_clock.py` shows it.

**How it shows.** The operator's clock is slow, within the five minutes that are allowed, and the server started less than that long ago. `leave NAME` ends with 0. The process stays, and neither works nor exits. No data is lost.

**Cause.** A server obeys only an order that was signed since it started (`was_signed_since`), and the leader does not learn that it has declined.

**What would fix it.** The order should name the process that it is for, in place of the comparison of dates. That needs a new field, and was not tried. To allow five minutes of slack would let a hostile leader repeat an order after a restart.

**What a user can do.** Set the clock and give the command again, or stop the process.
