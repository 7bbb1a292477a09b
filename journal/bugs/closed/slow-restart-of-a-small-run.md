# A server of a small, fast run took seconds to restart

**What happened.** `tests/faults/departures.py --seed 7103 --rounds 3` kills a leaver for 0.3 s. It came back after 4 s, so it counted as down, and the pool wrote its snapshots again in place of taking them over.

**Our first guess was that the test was wrong,** since it takes no account of the time that a process needs to start on a busy machine. But that time grew with the run.
With five servers of eb82e7a and 6,000 particles, it was 1.1 s at step 300, and 3 to 4 s from step 1,500 on.

**The cause.** `perf` put 70% of the start in `read_frames`. The store lists its records by reading each one's head, and each read went to the device. Such a run keeps some 2,000 steps, each with a record for every slice.

**The fix.** Where frames lie within 32 kB of each other, 512 kB are read at once. Large records are still skipped, and after a bad sector the file is read block by block again.
`src/store/frame_test.cpp` covers all three. The campaign passed unchanged, in its one run after the fix.
