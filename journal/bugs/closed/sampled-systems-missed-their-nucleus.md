# `groups`, `bound` and `follow=group` missed the nucleus of a large system

**Found by.** An independent tester (a model).

**How it showed.** In a lone halo of four million particles, they were 0.5 to 1.8 softenings from the centre, where `centres` was within 0.2. The followed mass within two softenings was up to 17% too low.

**The cause.** The sphere shrank only within the sample of 30,000 or 60,000 particles. The softening falls as a run grows, and that sample's error does not.

**The fix.** `Measurer::close_in_on` draws denser samples of the system's own sources about the sphere, until they have every particle or the sphere stops shrinking.

**The cost.** Up to three samples of 16,384 particles for each sampled system, with two rounds of scans each. [The frame of an unbinding](../../decisions/frame-of-an-unbinding.md#the-cost) has the times.

**The test.** `test_every_query_finds_the_nucleus_of_a_sampled_system`.
