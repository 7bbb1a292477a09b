# A release that a proxy held up could end a newer pin

**Found by.** An independent review of the first fixes. It is what remained of [the late release](bug-late-release-of-a-pin.md).

**How it showed.** A proxy held a `DELETE …/pin` while its client gave up, released the pin another way, and pinned the step again. The proxy then delivered the request and kept its connection open. The new pin ended.

**The cause.** The request named a step and a token, but no particular pin. The server received the same bytes as from a client that wanted to release the new pin.

**The fix.** Every request for a pin or a replay now returns a number, and a release with `?pin=NUMBER` ends that pin alone. A renewal gives the pin a new number. `driftwell query unpin` always names the pin.
So does the Python package. The page releases none.

Old clients send no number, and their releases must go on working. So the pool remembers which steps each token has pinned more than once (`src/cluster/state/pin_requests.h`), and a release without a number ends only a token's first pin on a step.
Otherwise the answer is 202, with the pin's number, and the pin stays until its time is over. A client that asks again because its pin was not confirmed yet has still pinned only once.
Steps of the same number count together in all runs: an independent tester showed that the path of a late release may mean a newer run.

**The tests.** `tests/cluster/test_late_releases.py`, whose tests all fail on 0.2.0, and `RetentionPolicyTest.ATokenThatPinsAStepAgainIsRemembered`.

**What it cost.** A client that renews a pin, or pins a step again, and then releases it without the number, keeps the pin for up to an hour. The same holds for all clients for a few hours after the pool has had over 8,192 different requests for pins in two hours.
The list of holds grows by 4 bytes for each such request. It, a replay and a reply have a new field each. The new `driftwell query unpin` needs upgraded servers.

**The limits of a release without a number.** The pool forgets a pin an hour or more after its end, and a release that is older than that counts as a new one. So does a release that was sent before the token's first pin on the step had been confirmed,
since it cannot be told from an ordinary one. A release with a number has neither limit.
