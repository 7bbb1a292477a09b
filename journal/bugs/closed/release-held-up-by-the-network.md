# A release that a proxy held up could end a newer pin (fixed)

**Found by.** An independent review of the first fixes. It is what remained of [the late release](late-release-of-a-pin.md).

**How it showed.** A proxy held a `DELETE …/pin` while its client gave up, released the pin another way, and pinned the step again. The proxy then delivered the request and kept its connection open. The new pin ended.

**The cause.** The request named a step and a token, but no particular pin. The server received the same bytes as from a client that wanted to release the new pin.

**The fix.** Every request for a pin or a replay now returns a number, and a release with `?pin=NUMBER` ends that pin alone. A renewal gives the pin a new number. `driftwell query unpin` and
the Python package always name the pin. The page releases none.

**What was tried for a release without a number, and why the pin must end.** For a while such a release ended only a token's first pin on a step, and got a 202 otherwise. The independent check of the promises
then failed without any fault: a client that had renewed its pin could not release it, and the step stayed for an hour. Older clients took the 202 for a success. That change was undone.
A pin, a release, a pin and a release reach the server as the same requests in the same order, whether the last was sent just now or long ago. The interface promises that the one ends the pin, so the other must end it too.

**What removes the harm.** Such a release ends the pin, and frees its place and its room. But the step stays owed until the pin would have ended, so a client that still counts on it waits for a replay, and gets no 410.
We thought of owing only a pin that is not its token's first on the step, since a first one cannot meet a late release. That needs a memory of ended pins for as long as a proxy may wait, which has no limit.
A script can release thousands of pins in an hour. So beyond 256 entries, the nearest one is widened to a range. That owes some steps that nobody pinned, which costs nothing unless they are asked for.

**The tests.** `tests/cluster/test_late_releases.py`, whose cases with numbers fail on 0.2.0, and whose case of a release that may be late fails on 0.5.0. The latter replaces a test that required the pin itself to stay, which no server can do.

**What it cost.** A replay, a release and a reply have a new field each. For up to an hour, a query about a step that was released without a number begins a replay where it used to get a 410.
