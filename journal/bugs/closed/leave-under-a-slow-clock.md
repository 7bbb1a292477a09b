# Under an operator's slow clock, `leave` could succeed while its server stayed

**Found by.** An independent tester of the core (a model), by reading.

**How it showed.** The operator's clock was slow, within the five minutes that are allowed, and the server had started less than that long ago. `leave NAME` ended with 0. The process stayed, and neither worked nor exited.
An order that was delivered only after a restart did the same, with true clocks.

**The cause.** A server obeyed only an order that was signed since it started, and the leader did not learn that it had declined.

**The fix.** A status names each server's process by a random number, and `leave` signs that number. The server obeys such an order whatever its date. The leader refuses one for another process,
and a command that is still running then asks again. Five minutes of slack, or a date from the pool, would have let a hostile leader repeat an order after a restart. The number travels in the order's field `run`, since servers of 0.6 refuse an order with a new field.

An order names no process if its server is down, or if the operator's program, the server that it asks or the leader is of 0.6. It is then judged by its date, as before. A server that declines it now tells the leader, and works again.

**The test.** `tests/cluster/test_leave_under_a_slow_clock.py`.

**The cost.** `leave` asks for a status first.
