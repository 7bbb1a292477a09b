# Some faults stop the run for longer than the promised gap

**Found by.** An independent review of 951aeee.

**This bug is open.** It loses nothing, and changes no result.

**How it shows.** One worker's fault should cost at most two steps and 2 s, and that of the leader or a lab two steps and 5 s. A thread or a disk that hangs costs 7 s or more, and a thread that spins costs two minutes.
A worker that hangs whole in a large pool, and a lab whose links fail one by one, can also pass the bound ([the measurements](../docs/guarantees.md#gaps-between-commits)).

**The cause.** A hang is known only by how long it lasts. A server waits 7 s for its own thread or disk. In a large pool the suspicion timeout alone is up to 2.25 s. A lab that fades costs an epoch for each wave of failures.

**What was tried.** [The rule about progress](bug-hung-thread.md) brought a hang from no end to 7 s. A limit of under 2 s was considered and not built: a sound disk that is busy can take that long for one sync, and each false alarm stops the
whole pool for an epoch. A real fix lets a step finish without its slowest server, by having a backup compute and store the same slices. That is a change of the protocol, and it has not been begun. Nothing new was tried for large pools or fading labs.

**The test.** `tests/known_issues/test_long_gaps.py`, which is expected to fail. It stages the hung thread only.
