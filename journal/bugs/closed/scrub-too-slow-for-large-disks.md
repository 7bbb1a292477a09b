# On large disks, rot counted as a copy for many hours

**Found by.** A reviewer (a model), by reading the code and the guides.

**How it showed.** The guide says that a server checks all its files in ten to twenty minutes. By arithmetic, 550 GB took 36 hours.

**The cause.** The scrub read a fixed 4 MiB a second.

**The fix.** Each turn reads a six-hundredth of what is stored, and is followed by a second of rest. A turn also ends after a second, so a slow disk is busy for about half of the time.

**The test.** `src/cluster/repair/scrub_pace_test.cpp`, in virtual time. No large disk was tried.

**The cost.** A server with over 2.5 GB reads more than before. A disk that cannot deliver its contents in ten minutes took twice its reading time, which is [partly mended](../open/scrub-is-late-on-slow-disks.md).
