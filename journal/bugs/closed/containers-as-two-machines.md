# Two containers counted as two machines

**Found by.** An independent review of 951aeee.

**How it showed.** Two servers with one kernel and one disk, each under its own host name and without `--machine`, committed steps as if they held two copies.

**The cause.** The machine's identity was a hash of its machine ID and its host name.

**The fix.** It is a hash of the kernel's boot ID, which containers share and cloned disks do not. Repair takes it from each server's answer, since the entry in the
configuration may be from before a reboot. Virtual machines on one host, and containers that are given a boot ID of their own, cannot be recognised from within. The guide says to give them `--machine`.

**The test.** `test_containers_on_one_kernel_count_as_one_machine`.

**The cost.** A server's entry in the configuration is written again after each reboot.
