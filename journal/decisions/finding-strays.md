# Finding migrants without keys

A small table over the slice tells which range each particle is in, at 2.7 ns a particle, so the 256-bit keys are
computed for only a handful.

## The problem

After the first drift of every step, each of a slice's 250,000 particles must be placed among up to 8,000 cuts. The
curve runs through a 64-bit grid, of which a galaxy fills a tiny, deep part, so a key is 64 dependent table look-ups
before a binary search even starts. Nothing else in the step can begin until this is done.

## Options

- **A key for each particle.** Kept for slices of under 96 particles, and as the reference in the tests.
- **An octree of the cuts,** descended by each particle. Not built: a cut is any particle's key, so it may go 64 levels
  deep, and every server would rebuild megabytes whenever a cut moved. Its branches are also unpredictable.
- **Testing against the largest cells that lie inside the range.** Not built: it says who stays, but not where the
  others go.
- **A table of 32³ cells over the slice** (chosen). A range is a union of whole cells, but for the two that hold its
  ends, so a table filled by one walk down the curve places nearly everyone with one look-up. The particles in a cell
  that holds a cut get a finer table of their own. The box comes from a sample, so an outlier does not coarsen it, and
  outliers simply count as one more unsettled cell.

## Figures

`bench/leapfrog_bench.cpp`, 2M particles in eight slices, one thread of a shared 32-core AMD EPYC virtual machine. The
first version took 5.7 ns a particle. Computing the cell numbers in vector registers, apart from the look-ups, gave
2.7 ns, whether 2% or 12% stray. Reading the positions at the 14 GB/s that one core gets there takes 1.7 of them.
