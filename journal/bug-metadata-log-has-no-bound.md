# Nothing bounds the histories of finished runs

**Found by.** An independent tester of storage, and a reviewer of the causes (both models).

**What happens.** Each run keeps its last 4,096 commits and about 1,000 older ones, in every server's memory and metadata log. That is up
to 0.9 MB a run, and no submission counts it. It has two consequences.

- On a small disk the log and its second copy can take all the room. The server then cannot write its log, and gives up. On 0.6, 160 long
  runs stopped a pool with file systems of 200 MB in this way.
- By reading, a server with an empty disk cannot catch up once the histories pass 512 MiB, which takes about 620 long runs
  (`kMaxBacklogBytes`). Nobody has staged that.

**What was tried.** [The spare file grows with the log](bugs/large-log-on-a-full-disk.md), and [a log may pass 2 GiB](bugs/metadata-log-written-as-empty.md).
Neither bounds it. A repeat of the case of 160 runs was ended after 22 minutes on busy cores, with the pool alive and the runs unfinished,
so it proves nothing. The limit on catching up was left as it is, since it guards a server's memory against a hostile leader.

**What is left.** Keep the histories of resting runs in files of their own, and count them at submission. They cannot simply be thinned,
since a revocation takes a gap in the last 2,048 commits for a forgery.

**The test.** There is none, since either case takes hundreds of thousands of steps.
