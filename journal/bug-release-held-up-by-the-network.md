# A release that a proxy held up could end a newer pin (open without a number)

**Found by.** An independent review of the first fixes. It is what remained of [the late release](bug-late-release-of-a-pin.md).

**How it showed.** A proxy held a `DELETE …/pin` while its client gave up, released the pin another way, and pinned the step again. The proxy then delivered the request and kept its connection open. The new pin ended.

**The cause.** The request named a step and a token, but no particular pin. The server received the same bytes as from a client that wanted to release the new pin.

**The fix.** Every request for a pin or a replay now returns a number, and a release with `?pin=NUMBER` ends that pin alone. A renewal gives the pin a new number. `driftwell query unpin` and
the Python package always name the pin. The page releases none.

**What was tried for a release without a number, and why no fix is possible.** For a while such a release ended only a token's first pin on a step, and got a 202 otherwise. The independent check of the promises
then failed without any fault: a client that had renewed its pin could not release it, and the step stayed for an hour. Older clients took the 202 for a success. That change was undone.
A pin, a release, a pin and a release reach the server as the same requests in the same order, whether the last was sent just now or long ago. The interface promises that the one ends the pin, so the other must end it too.

**The tests.** `tests/cluster/test_late_releases.py`, whose cases with numbers fail on 0.2.0. `tests/known_issues/test_release_held_up_by_the_network.py` sends no number, and is expected to fail.

**What it cost.** A replay and a reply have a new field each. The new `driftwell query unpin` needs upgraded servers.
