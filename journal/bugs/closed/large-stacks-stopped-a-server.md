# A large `ulimit -s` stopped a server

**Found by.** An independent tester of inputs and libraries (a model), in release 0.7.

**How it shows.** Under `ulimit -v` of 4 GiB and `ulimit -s` of 256 MiB, a run of 2,000 particles ends with "Resource temporarily unavailable".

**The cause.** The C library takes the size of each thread's stack from `ulimit -s`, and a stack counts whole against the address space. An idle server has about 24 threads.

**The fix.** Every command sets the size to 8 MiB before its first thread starts. A first attempt only counted with the true size, which left no room for the same 24 threads.

**The test.** `tests/cli/test_limits_on_stacks.py`.
