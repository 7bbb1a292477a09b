# The end of a track went backward

**Found by.** An independent tester's check of the promises, in the campaign with seed 304.

**How it showed.** One answer to `/v1/tracks?from=…` ended with a kept step. The next 70 answers about `latest` and tracks had earlier steps.

**The cause.** [An earlier fix](tracks-denied-a-kept-step.md) let a range take kept steps after `latest`, but left `latest` where it was. A track had always ended with the latest step.

**The fix.** Before such an answer is given, a majority is told that its last step is now the latest. The tester had proposed to change the checker instead. It stays as it was.

**The test.** `TracksDenyNoKeptStep` in `src/query/service_test.cpp`.

**The cost.** Such a query takes one more round trip. The step is kept anyway, so it takes no more room.
