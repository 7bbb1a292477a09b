# Some faults stop the run for longer than the promised gap

**Found by.** An independent review of 951aeee.

**This bug is open.** It loses nothing, and changes no result. Its commonest case, [a blocked thread or disk](bug-blocked-server-costs-seven-seconds.md), is fixed.

**How it shows.** One worker's fault should cost at most two steps and 2 s, and that of the leader or a lab two steps and 5 s. In the simulator a thread that spins costs two minutes, a worker that hangs whole in a pool of 600 just over
its bound, and a lab of eight whose inner links are all dead 29 s. On real machines a lab whose links failed one by one also passed the bound ([the measurements](../docs/guarantees.md#gaps-between-commits)).

**The cause.** A thread that spins looks like a long step. In a large pool the suspicion timeout alone is up to 2.25 s, because sound machines fall silent for a second more often the more there are.
Dead links inside a lab, and a lab that fades, cost an epoch for each wave of failures.

**What was tried.** The leader now has a blocked server give up early. The same cannot be done for a thread that runs, since a collapse can make one server's step thirty times longer without any fault. A real fix lets a step finish without
its slowest server, by having a backup compute and store the same slices. That is a change of the protocol, and it has not been begun. Nothing new was tried for large pools or for labs.

**The test.** `tests/known_issues/test_long_gaps.py`, which is expected to fail. The simulator's fading labs met the bound in all eight seeds that were tried, so they have no test there.
