# The kept steps of an earlier schedule were thinned without an alert

**Found by.** An independent tester of the core.

**How it showed.** A run with `--keep-every 2` and a small `--keep-bytes` was resumed with `--keep-every 20`. Half of its old kept steps were then dropped, and no alert said so.

**Cause.** The finest holds are thinned first, but the alert looked only at those of the present schedule.

**Fix.** It also compares the held steps with [the list of earlier schedules](recovered-run-loses-earlier-kept-steps.md). A schedule that was thinned before it ended is listed whole, so its alert stays.

**Test.** `test_an_alert_says_that_the_steps_of_an_earlier_schedule_are_thinned`, which was seen to fail without the fix.

**Cost.** None.
