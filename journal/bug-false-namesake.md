# A hostile member could make every other server exit

**Found by.** An independent tester of [the fix for two servers with one name](bug-two-servers-with-one-name.md), which had caused it.

**How it showed.** A member told each caller that its name was in use at some address, and showed a certificate with that name there. All three honest servers exited with status 2.

**The cause.** A server believed any certificate with its own name, but every lab can sign any name.

**The fix.** It believes only one that its own lab has signed.

**The test.** `tests/cluster/test_false_namesakes.py`.

**The cost.** Of two servers in different labs with one name, the later is refused but does not exit. Whoever holds a lab's invitation can still do this to that lab's own servers.
