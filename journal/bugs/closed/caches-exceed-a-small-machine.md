# A server without `--memory` ran out of memory

**Found by.** [A working day on 80 machines](../../trials/days-on-80-machines.md) of 4 GiB each, with 3d496ce.

**How it showed.** A fast server grew from 2.7 to 3.7 GB in the eighth minute, as its particles rose from 3.5 to 4.9 million. It kept that memory when it had no particles left.
It fell silent twice, which cost two epochs, and the kernel killed it while replays ran. Four more servers passed 3.6 GB. N and the identity sum held.

**Cause.** Each use of memory had a budget of its own, and the budgets added up to the whole machine. None counted messages, work in progress or the gaps in the heap, and the heap gave nothing back.

**Fix.** [One account](../../decisions/one-memory-account.md), which measures the process.

**Tests.** `env/memory_account_test.cpp`, `HotSlicesTest.MakeWayForTheParticlesOfAnotherRun`, and `test_servers_give_back_the_memory_of_particles_that_they_no_longer_own`.
