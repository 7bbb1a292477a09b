# Moving a pool to new servers lost old digests

**Found by.** An independent tester of the core protocol.

**How it showed.** A finished run of 130,000 steps was on three servers. Three new ones joined, and the old ones were removed at once. 43,641 digests were then unknown for good, and those steps could not be replayed.

**The cause.** A newcomer fetched only 16,384 digests a second, and a removal did not wait for that.

**The fix.** A server says in its answer to an inventory whether it has yet to fetch digests. A server that is present is removed only once two that stay have them. A newcomer fetches without a pause between
the parts, and asks up to 16 servers before it takes a digest for unknown. A removal is not held up by digests that nobody has.

**The test.** `driftwell_sim --staged removal-before-digests`.

**The cost.** The protocol has one more field. The removal of a server that is down could not wait for its digests, until [a later fix](digests-were-lost-for-good.md).
