# The digest is not cryptographic (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A member that works out other particles with the same digest would pass [the checks of copies](checking-copies.md), and by reading also `verify`. Nobody has tried a forgery.

**What is left to do.** It needs a cryptographic hash of multisets, which changes every digest.

**The test.** None yet.
