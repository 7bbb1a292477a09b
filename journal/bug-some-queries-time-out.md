# Some queries time out under the full load (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** On 80 machines, 20 of 20,916 [got no answer](why-queries-wait.md), mostly `centres` and large cutouts.

**What is left to do.** No fix was tried.

**The test.** None yet.
