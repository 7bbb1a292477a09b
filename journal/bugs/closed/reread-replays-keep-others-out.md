# A token that read its replayed steps again kept all others from replaying

**Found by.** An independent tester of the clients.

**How it showed.** A script went over 64 old steps again and again, as a fit does. Another token's first replay got 429 for as long as that
went on.

**Cause.** [A released replay makes way](released-replays-kept-others-out.md) for a new one. But a query pins its step briefly, and with
that pin it no longer counted as released, while no limit of the token counted it either.

**Fix.** A client's replay that only queries hold counts as released. If it has to make way, its step is owed for the rest of the pin's
time.

**Test.** `ReplayListTest.ReleasedReplaysMakeWayAndAreOwed`, which was seen to fail without the fix.
