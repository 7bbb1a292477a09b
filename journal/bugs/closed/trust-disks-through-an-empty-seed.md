# `trust-disks` failed if the seeds had empty disks

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The status asked for the command, which failed after 30 s: "this server cannot lead".

**Cause.** The command knows only the seeds, and a server that cannot lead did not pass it on.

**Fix.** Such a server passes the signed order to the last candidate that it has heard.

**Test.** `test_trust_disks_works_through_a_seed_with_an_empty_disk` in `tests/cluster/test_servers_rejoin_or_say_why.py`, and
`driftwell_sim --staged trusted-empty-disk`, which used to demand the refusal.

**Cost.** None.
