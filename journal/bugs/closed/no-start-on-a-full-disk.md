# A server could not start on a full disk

**Found by.** An independent tester of the core.

**How it showed.** Another program filled the file system that held a server's folder and, as by default, its credentials. After an outage
that server exited at once, and the others waited for it for ever.

**Cause.** Every start rewrote four files of credentials, and gave up if it could not. A file that failed to be written later, such as the
note of the newest membership, was never tried again.

**Fix.** A new certificate takes effect from memory, and a server that has joined starts even if it can write none of those files. Each
failed write is tried again twice a second.

**Test.** `tests/cluster/test_start_on_a_full_disk.py`. It failed before the fix.
