# A disk whose reads hung stopped the pool without end

**Found by.** An independent review of 951aeee.

**How it showed.** The reads of one of five stores were made to block, and another server was restarted, so that the first had to load slices. Nothing was committed for seven minutes, and
the status said that all was well.

**The cause.** Only writes were watched.

**The fix.** [The rule about progress](hung-thread.md) covers every job that reads, and also times each read, write and sync of the store, whichever thread makes it. The scrub reads every second, so
the hang is usually found before a step needs the disk. The server stays out for as long as the read hangs, although it can write.

**The test.** `test_a_server_whose_reads_hang_is_left_out_until_they_return` in `tests/cluster/test_hangs.py`.

**The cost.** Each operation of the disk takes a lock twice.
