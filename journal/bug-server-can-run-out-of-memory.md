# A server can still run out of memory (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** [The account of memory](one-memory-account.md) shrinks caches, but cannot refuse work. One server of 80 was killed by the kernel before it existed. A later trial with `--memory 400MB` peaked at 360 MB, but had no large move and no queries at the same time.

**What is left to do.** No fix was tried. Answers, uploads and moves should claim their peak first, and a test needs a hard limit.

**The test.** None yet.
