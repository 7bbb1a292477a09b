# Rot in the metadata log was found only at the next start

**Found by.** An independent tester of damaged files (a model).

**How it showed.** One bit was flipped in each server's log, minutes apart. Nothing noticed, and after a clean restart the pool had lost all
its runs.

**Cause.** The log was read only at the start, and an idle pool rewrites it about every eight hours.

**Fix.** A running server reads its log in small pieces, without end. If a record is not what it wrote, it writes the log anew from memory.

**Test.** `test_logs_that_rot_while_their_servers_run_are_written_anew` in `tests/cluster/test_damaged_metadata_log.py`.

**Cost.** A read of 128 kB, or of one record, each second. Rot on all servers within one round of the scrub, just before an outage, would
still do the harm.
