# One crash made a series of `field` fail for good

**Found by.** An independent tester of answers (a model).

**How it showed.** With one of three servers killed, a row of 5,200 points got a 413.

**Cause.** The limit on points went by the servers that held the step at that moment.

**Fix.** It goes by the members, and fewer servers answer in several passes.

**Test.** `tests/cluster/test_field_limit.py`.

**Cost.** A query may take longer where it used to be refused. Removing members still lowers the limit.
