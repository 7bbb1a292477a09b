# A late append ends its epoch if a poll has brought its configuration first (open)

**Found by.** The simulator, with seed 73703. Version 0.4.0 fails with the same seed.

**How it shows.** A slow server logs "an append has an old revision of the cluster configuration", and gives up the epoch. In this seed the leader had crashed already, so nothing was lost by that. With a live leader it would cost one new epoch.

**The cause.** By the trace, the server had received the epoch's first append, but had not yet applied it. It took the leader for lost, and learned the same revision of the configuration from a poll.
`Session::take_append` then refused the append, as it must after a forged revision. It does not tell the same configuration from another with the same number.

**What was tried.** Nothing. It was found after the last change to the code. A fix would accept an append whose configuration equals the one that the server has.

**The test.** `tests/known_issues/test_append_overtaken_by_a_poll.py`, which is expected to fail.

Since etcd was deleted, seed 73703 has another history and passes. The bug is not fixed, and its test needs a staged situation.
