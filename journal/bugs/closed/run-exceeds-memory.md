# A run was accepted that took twice the owners' `--memory`

**Found by.** An independent review of 951aeee.

**How it showed.** Three servers with `--memory 400MB` ran nine million particles, and each peaked at about 800 MB with no alert.

**The cause.** The pool waited only below 120 bytes a particle, and the balancer counted 200. A server really takes about 60 MB, and 230 to 260 bytes for each particle.
Nothing was left for its clients, and `driftwell run` checked nothing.

**The fix.** A server offers to runs three quarters of what its limit leaves after 64 MB. The balancer and the leader use one figure, 260 bytes a particle. A run that does not
fit in what those present offer waits, and the status says why. That holds after a loss of servers too. `driftwell run` refuses by the same rule, with the machine's memory shared among its servers.

**The tests.** `test_a_run_that_would_take_half_as_much_again_as_the_servers_allow_waits` and `test_a_local_run_that_cannot_fit_in_this_machine_is_refused`.
`test_memory_limit.py` runs the largest run that is accepted, and reads the peaks from the kernel: at most 154 MB of 160, with the pages of the program. The test also has the kernel refuse allocations beyond the limit (`RLIMIT_DATA`), and with half of that limit the run does not end. No test uses a control group, which would count the page cache too.

**The cost.** A server with 1 GiB takes 2.9 million particles, where it took 5.4 million, or 8.9 million if the pool was short. A pool that was running beyond its limits waits after the upgrade, until they are raised.
