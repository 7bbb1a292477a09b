# Built-in models in compact blocks

Stratified sampling lets each server generate only the particles near its own slices, with the same bits everywhere.

## The problem

A file of 1.2 billion particles is 70 GB that somebody has to deal out. A counter-based generator (Philox, keyed by seed
and ID) avoids the file. But if particle i may land anywhere, then either every server generates everything and keeps its
share, which at the speed below takes three minutes, or 599 of every 600 particles migrate in the first step, from every
server to every other.

## What we built

A particle's place is three uniform numbers: enclosed mass, latitude or height, and azimuth. A block is a box in those,
shaped so that it is about as wide as it is long in space. A server looks at the middle of each block and generates those
that fall in its slices. On one core of a shared 32-core AMD EPYC virtual machine, with equal cuts:

| Model | Ranges | Looking at 300,000 blocks | Generating a particle | Particles outside their block's range |
|---|---|---|---|---|
| `merger:n=1.6e7` | 8 | 0.12 s | 163 ns | 2.5% |
| `merger:n=1.28e8` | 64 | 0.11 s | 159 ns | 5.9% |
| `merger:n=1.2e9` | 600 | 0.13 s | 150 ns | 13% |
| `plummer:n=1.2e9` | 600 | 0.10 s | 211 ns | 11% |
| `collapse:n=1.2e9` | 600 | 0.10 s | 104 ns | 11% |

The strays are within a block's width of home, so they go to near peers. More blocks would mean fewer strays, but only as
the cube root, and every server pays for every block.

## Without libm

Its results differ between versions and CPUs. Radii, dispersions and rotation curves come from tables of 2,048 rows, which
also spares inverting the disc's mass profile for each particle. Logarithms, exponentials and sines are short series.

The first version took 281 ns a particle for the merger. We expected the generator to dominate, but the profile showed
the conversions to the grid and the tables, each waiting on the one before. Inlining the conversions and taking 32
particles through each stage in turn gave 150. We aimed for 100 and stopped: two million particles now take 0.3 s, once.

## How near equilibrium

Speeds are Gaussian, from the Jeans equations, with the disc's mass taken as spherical. For a galaxy left alone for
0.1 Gyr (200,000 particles, softening 0.1) the half-mass radius of the halo changes by 0.1%, that of the disc by -5% and
that of the bulge by +8%, after a swing to +17%. With a tenth of the particles the bulge ends at +19%. We blamed the
disc's hot centre and capped its radial dispersion; that changed those figures by under 1%, so it is gone again.

Nor is the softening to blame: with 30,000 particles in the two galaxies the bulge swells by 20% at a softening of 0.1 and
of 0.05 alike, and with 100,000 by 12%. That points to heating by the heavy halo particles.

## Defaults

Softening and step both scale with the spacing of the particles. A step that suits the accelerations grows only as the
root of the softening, so at 5,000 particles the model's own default drew the warning about a coarse step. Below 30,000
particles the step now follows that root.
