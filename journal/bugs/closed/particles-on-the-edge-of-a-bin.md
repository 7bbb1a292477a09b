# Particles on the edge of a bin went into the wrong one

**Found by.** An independent review of 951aeee.

**How it showed.** On a lattice of whole numbers, 5 of 11 histograms disagreed with their own edges.

**The cause.** The bin and the edges were computed by two formulas, which round differently.

**The fix.** The edges are computed in one place, and each particle's estimated bin is corrected against them. Linear edges are those of NumPy's
`linspace`. A logarithmic edge that is a round number but for rounding errors is that number.

**The test.** `test_particles_on_the_edges_of_bins` in `tests/cluster/test_awkward_queries.py`.

**The cost.** Two comparisons more for each particle and axis. The last bits of some edges have changed.
