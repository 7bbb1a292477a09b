# A needed server that is far behind gets all its commits in one append (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** [That was mended](bugs/many-commits-in-one-append.md) only for servers that the pool can do without. Over a slow link the append could end the epoch again and again.

**What was tried.** One server of three was paused for 5,000 kept steps, and woke just after another had been killed. With 2 Mbit/s for all traffic, the run went on within 6 s, in one epoch.
With 15,000 steps and 0.5 Mbit/s, no epoch opened in four minutes. But the servers found no majority, so no append was sent, and the test's own requests shared that link. The cause is unknown. No fix was tried.

**What is left to do.** Repeat the second trial with only the servers' link throttled, and then with 100,000 kept commits.

**The test.** None yet.
