# A full or failing disk answered with a 500

**Found by.** Two independent testers (models), in release 0.8.

**How it showed.** A large query on a full disk, and a request for a snapshot's file on a failing one, got a 500 that named the server's folder. `driftwell query` then gave up, although other servers could answer.

**The cause.** Each handler had to catch the errors of the disk itself, and two did not.

**The fix.** `error_response` turns every error of a disk into a 503, and leaves the message to the server's log.

**The test.** `ErrorResponse.ADiskThatIsFullOrFailsSendsTheClientElsewhereAndHidesItsFolder`.
