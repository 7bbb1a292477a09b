# The other servers can exceed `--memory` while one is leaving, barred or too slow (open)

**Found by.** An independent review of the first fixes.

**How it shows.** Four servers have room for 5,000 particles each, and the run has 16,500. One is told to stop, and hands its
particles over. The other three then compute steps with more particles than they have memory for.

**Cause.** [The leader's check of memory](bug-run-exceeds-memory.md) counts every server that is present. The balancer gives no particles to
a server that is leaving, barred or too slow, and raises the others' limits if the run does not fit in them.

**Why it is open.** No fix has been tried. If the leader counted only the servers that may own particles, the run would wait, but a server
hands its slices over by way of further steps, so it could never leave. If the server kept its particles, its removal would never end.
A fix needs a handover that takes no step, and an end of the epoch whenever a server is found too slow.

**Test.** `tests/known_issues/test_memory_while_a_server_leaves.py`, which is expected to fail.
