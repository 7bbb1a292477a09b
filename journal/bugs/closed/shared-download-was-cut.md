# One client's hang-up cut another's download

**Found by.** An independent review of 951aeee.

**How it showed.** Two tokens asked one server for the same step's download at the same time. When the first hung up, the second's answer was cut.

**The cause.** Equal requests shared one stream, which fetched the step with the first request's cancellation and token.

**The fix.** A download is no longer shared.

**The test.** `AHangUpCutsNoOtherDownload` in `src/query/service_test.cpp`.

**The cost.** Equal downloads each count the particles' types. They always fetched the particles separately.
