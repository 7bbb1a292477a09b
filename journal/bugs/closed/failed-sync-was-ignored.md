# A store trusted files whose sync had failed

**Found by.** A reviewer (a model), by reading the code and the guides. It was not seen on a real disk.

**How it showed.** A server syncs all files that it finds at its start, since the last process may have died before it did. It ignored the result.

**The cause.** Linux reports a failed writeback only once, and goes on serving the pages from its cache. So the server could count on bytes that the device does not have.

**The fix.** A failed sync of a file or a folder stops the start with the reason. After any failed sync of a file, its cached pages are dropped, so later reads see the device, and the checksums decide.

**The test.** `src/platform/failed_sync_test.cpp`. It does not cover the dropping of pages.
