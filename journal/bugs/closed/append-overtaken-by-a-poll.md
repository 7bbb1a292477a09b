# A late append ends its epoch if a poll has brought its configuration first

**Found by.** The simulator, with seed 73703. Version 0.4.0 fails with the same seed.

**How it shows.** A slow server logs "an append has an old revision of the cluster configuration", and gives up the epoch. In this seed the leader had crashed already, so nothing was lost by that. With a live leader it would cost one new epoch.

**The cause.** By the trace, the server had received the epoch's first append, but had not yet applied it. It took the leader for lost, and learned the same revision of the configuration from a poll.
`Session::take_append` then refused the append, as it must after a forged revision. It does not tell the same configuration from another with the same number.

**The fix.** An append whose configuration, or list of holds, equals the one that the server has is accepted. Any other with an old number is still refused.

**The test.** Seed 73703 has had another history since etcd was deleted, so the situation `overtaken-append` stages it. With the old check, three of its first four seeds reported the error. The fourth had not staged it, which we then mended.
