# A hostile member could make every other server exit

**Found by.** An independent tester of [the fix for two servers with one name](two-servers-with-one-name.md), which had caused it.

**How it showed.** A member told each caller that its name was in use at some address, and showed a certificate with that name there. All three honest servers exited with status 2.

**The cause.** A server believed any certificate with its own name, but every lab can sign any name.

**The fix.** It believes only one that its own lab has signed. Whoever holds the lab's invitation can still make that, so a process that has taken part in the pool yields only to one that proves the very same key.

**The test.** `tests/cluster/test_false_namesakes.py`.

**The cost.** Of two servers in different labs with one name, the later is refused but does not exit. A server that has never taken part still yields to another key of its own lab, since that is how two machines with one name are found out. A member can refuse such a server in any case.
