# A needed server that is far behind gets all its commits in one append (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** [That was mended](bugs/many-commits-in-one-append.md) only for servers that the pool can do without. Over a slow link the append could end the epoch again and again. Nobody has staged it.

**What is left to do.** Stage it with 100,000 kept commits and a slow link.

**The test.** None yet.
