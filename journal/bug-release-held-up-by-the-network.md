# A release that a proxy holds up can still end a newer pin

**Found by.** An independent review of the first fixes.

**This bug is open.** It is what remains of [the late release](bug-late-release-of-a-pin.md).

**How it shows.** A proxy holds a `DELETE …/pin` while its client gives up, releases the pin another way, and pins the step again. The proxy then delivers the request and keeps its connection open. The new pin ends.

**The cause.** The request names a step and a token, but no particular pin.

**What was tried.** The server now ignores a release whose client has closed the connection, and one that reached its machine before the pin was asked for. Neither applies here.
The server receives the same bytes, at the same time, as from a client that wants to release the new pin. So no server can refuse the one and carry out the other.
Only a change to the API would help, by which every release must name its pin, and that would break existing clients.

**The test.** `tests/known_issues/test_release_held_up_by_the_network.py`, which is expected to fail.
