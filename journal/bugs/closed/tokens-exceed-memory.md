# A few tokens took a server far beyond its `--memory`

**Found by.** An independent review of 951aeee.

**How it showed.** Four tokens each kept 16 requests for potentials open. A server with `--memory 500MB` reached 800 MB.

**The cause.** Such a request fetched its particles, and then waited with them for a place for bulk work. Other cutouts were admitted by their number and by the
size of their answers, and not by the particles that they hold.

**The fix.** A request for potentials gets its place before it fetches anything, and the place is weighed by the memory that it may take. Any other cutout is admitted by the memory that its particles and its body will take,
out of one budget for all tokens, as soon as they have been counted.

**The test.** `test_the_cutouts_of_many_tokens_stay_within_the_servers_memory`.

**The cost.** Fewer large cutouts are put together at once on a small server: about five of 200,000 particles with `--memory 1GiB`, or one with potentials.
The first case now peaks at 371 MB, with [the running sums](histogram-overflows-memory.md).
