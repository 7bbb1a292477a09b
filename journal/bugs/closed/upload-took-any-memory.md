# An upload took 65 times its size in memory

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** A damaged slice of 16 MB claimed 16 million particles, and a server with `--memory 300MB` rose to 1.1 GB before it refused.

**The cause.** The server unpacked the whole slice before it checked the announcement, and a byte can stand for a particle.

**The fix.** It checks the announcement and the count first, refuses a slice that it could not read back within its memory, and then checks one block at a time. The
probes of `watch-forces`, the targets of a field, and what `export` and `watch-forces` receive are unpacked only up to the number that is expected. The other messages
between members are still bounded only by their size.

**The test.** `test_a_slice_takes_no_memory_for_the_particles_that_it_claims` in `tests/cluster/test_submitters_own_clients.py`.

**The cost.** A small server refuses a very large slice, and the upload passes over it.
