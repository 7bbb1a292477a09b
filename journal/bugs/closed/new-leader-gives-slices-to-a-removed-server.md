# A new leader gave slices to a server whose removal it was finishing

**Replaced.** [A departure is now committed](../../decisions/committed-departures.md), which made the fix below needless.

**Found by.** The simulator, in seed 226 of 03e6405 with the planted bug `latest-from-one-server`, which only changed the course of that seed.

**How it showed.** A server was no longer a member, but held one of the two copies of steps that were committed afterwards. When it was switched off, a kept step was down to one copy.

**The cause.** A server leaves the membership in two appends. The first marks it as leaving, once nothing depends on it, and the second takes it off the list. The leader died between them.
Its successor made the second append at once, as it must. But only a leader's memory said who was being removed, so the successor gave the server work and copies like any other.

**The fix.** When an epoch opens, the leader takes over the removal of every member that is marked as leaving, with the signed order from the configuration.
The server is then left out of the epoch, or gets no slices if the majority needs it, and is told to exit.

**The test.** The simulator's `leader-dies-as-a-removal-ends`. Without the fix, five of its first ten seeds fail for this reason.

**The cost.** None.
