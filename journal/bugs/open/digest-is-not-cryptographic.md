# The digest is not cryptographic (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A member that works out other particles with the same digest would pass [the checks of copies](../../decisions/checking-copies.md), and by reading also `verify`.

**A forgery.** A particle's x and vx enter the digest only through one product that is folded to 64 bits. A search for a cycle found two ordinary pairs with the same product in 50 s on one core.
`evolve` prints one digest for two files in which a particle lies 90 kpc apart. The search chose both pairs. By the algebra, a given particle has a twin without any search, since the factors can be exchanged, but that twin is absurdly far and fast.

**Why it stays.** It needs a cryptographic hash of multisets. That changes every digest, so no stored step or cited record would match any more, and it costs far more for each particle. No fix was built.

**The test.** `tests/known_issues/test_forged_digest.py`.
