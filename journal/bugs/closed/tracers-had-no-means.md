# Massless tracers had no means

**Found by.** A trial of five research projects (by a model), in release 0.7.

**How it shows.** Every mean and dispersion of a stream of massless tracers was NaN, and nothing said why.

**The cause.** A mean is a moment over a mass, and both were 0.

**The fix.** If a bin has particles and no mass, the query scans again with equal masses, and takes that bin's means from there. This is the limit of equal masses that go to 0. Every value that was defined keeps its bits.
A server of release 0.7 would ignore the request for equal masses, so each bin's mass is checked against its count, and a mismatch is a 503.

We rejected three other ways, by reasoning alone. To sum both kinds of moments always would double the work and memory of every mean, for runs without tracers too. A parameter would leave the default answer undefined.
To let a projection's `weight=count` weigh its means would change defined answers, even in the middle of a stored series.

**The test.** `tests/python/test_means_of_tracers.py`.
