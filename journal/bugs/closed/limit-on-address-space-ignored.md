# A server under `ulimit -v` ended epoch after epoch

**Found by.** An independent tester of the core (a model), who saw it once.

**How it showed.** One server of four had 520 MB of address space, as a batch system may set it. Under a run of seven million particles, epoch after epoch ended.

**Cause.** Without `--memory`, a server offered the memory of its machine or its control group, and ignored that limit. So each plan gave it more particles than it could hold.

**Fix.** The default is now also bounded by `ulimit -v` and `ulimit -d`, less room for the threads' stacks. Those take most of the 250 MB that an idle server maps.
Under such a limit the heap is no longer grown by 960 MB in advance, which by reading could leave no room for those stacks.

**Test.** `tests/cluster/test_limited_address_space.py`: a run that is too large waits for memory, and a small one goes on.

**Cost.** Such a server's heap gets no huge pages. The room for stacks is an estimate, for stacks of 8 MiB. A `--memory` above the limit is still believed.
