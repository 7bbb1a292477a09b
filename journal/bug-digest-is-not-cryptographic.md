# The digest is not cryptographic (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A member that works out other particles with the same digest would pass [the checks of copies](checking-copies.md), and by reading also `verify`. Nobody has tried a forgery.

**Why it stays.** It needs a cryptographic hash of multisets. That changes every digest, so no stored step or cited record would match any more, and it costs far more for each particle. No fix was built.

**The test.** None. It would need two sets of valid particles with one digest, which nobody has worked out.
