# Tracks from a kept step got a 404

**Found by.** An independent review of 951aeee.

**How it showed.** In a large run, `/v1/tracks?from=40` said that no kept step was in that range while the status listed step 40, until `latest` had
passed it.

**The cause.** The kept steps after `latest` were dropped before the range was applied, and an empty range was a 404.

**The fix.** A range that begins after `latest`, or names its end, takes those steps too. A 404 is given only if the range begins after the newest
step. Any other empty range is a 400, and so is a force check that selects no particle.

**The test.** `TracksDenyNoKeptStep` in `src/query/service_test.cpp`.

**The cost.** None.
