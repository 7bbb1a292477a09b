# The status calls a repair finished while new disks lack the old digests (open)

**Found by.** An independent tester (a model).

**How it shows.** Three servers with `--bandwidth 40kB` had a run of 20,000 steps. Each got an empty disk in turn, whenever all of `short_of_copies` was 0. In four runs of four, at 40 or 60 kB, that was so while a new disk had a quarter of the digests.
In one of them every disk ended with 5,092 of 20,001. By reading, the other steps can then not be replayed. Without a limit on the bandwidth, each disk had all digests in time.

**The cause.** The count leaves out digests, though each inventory says whether its server lacks some, and departures wait for that. On such a link, a request for 256 kB of digests probably never ends within its 5 s.

**What is proposed.** Count the servers that lack digests, and ask for fewer at a time after a timeout. Nothing has been tried yet.

**The test.** None yet. The tester's case takes seven minutes.
