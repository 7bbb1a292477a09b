# Dispersions were wrong for light or very cold particles

**Found by.** An independent review of 951aeee.

**How it showed.** A stream at 220 km/s with a dispersion of 0.5 km/s lay in a heavy halo. A projection gave 0.44 for stars of one solar mass, and 0
for a tenth of that.

**The cause.** A dispersion is a small difference of large sums. Their terms used each particle's true mass, but they were divided by a sum of masses
that had been rounded down. Rounding in the products and in the difference did the same harm to a stream whose dispersion is a ten-millionth of its
speed.

**The fix.** Every query with a dispersion sums its masses in two words, and weighs the moments with those very masses. The rounding errors of the
products are summed too, and the difference is taken in twice the precision of a double.

**The test.** `test_dispersions_of_light_and_cold_particles` in `tests/cluster/test_awkward_queries.py` compares projections, large histograms and
profiles with NumPy.

**The cost.** Such queries sum twice as many terms, and a map with a `mean` has one more word for each cell. The binning has one more field.
