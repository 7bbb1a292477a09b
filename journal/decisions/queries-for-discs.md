# Queries for discs

Frames, cuts, means and Fourier terms all became part of the one reduction that sums, profiles and maps already used.

## The problem

An independent review tried to write a merger paper with the pool's queries. It could not select one galaxy, use a tilted
disc's own coordinates, or make a velocity map, so it exported every step. The obvious test for a satellite's bound mass,
negative total energy, gave five times too much.

## The choices

**One table of quantities.** Cuts, bin axes and means all read the same lazily computed columns. cos(mφ) and sin(mφ) are
quantities too, so a Fourier term is an ordinary moment. The existing reductions kept their speed, within the noise of a
shared machine.

**Which way the frame's x axis points.** The line of nodes is the usual choice. For a nearly face-on disc it swings wildly
from step to step, and a bar's angle with it. We use the smallest rotation that takes z to the pole, which is steady
everywhere except for a pole along −z.

**Finding a disc's frame.** The Python package first took the centre and velocity of the densest point. In a disc that point
is a noisy clump about a kiloparsec out, and the tutorial's velocity map was off by 100 km/s. A sphere now moves from there
to its own centre of mass.

**Means in maps.** Masses are summed in fixed point, which needs a known bound. Velocities have no useful one, so means use
the reproducible floating-point sums of 64 bytes each. They were limited to 1,024 cells, and sent whole. Now only the cells
that a slice touches are sent, and a map may have 262,144 sums.

| For two million particles, on one core of a busy machine | CPU | Sent |
|---|---|---|
| A mass profile | 14 ms | 3 kB |
| 64 rings in a turned frame, with a mean and six Fourier terms | 71 ms | 170 kB |
| A velocity map of 256 by 256 pixels | 75 ms | 7.8 MB |

A velocity map is therefore much dearer to send than a picture. Fixed-point sums within a range that the client gives would
be the next thing to try.

**Bound mass from a sample.** Unbinding a whole selection would need a distributed force calculation for each of ten or
more rounds. A sample of 30,000 particles gives the mass to about 1% whatever the size of the run, fits on one server, and
has the same bits on any split. We thought that it could resolve a remnant of 0.1% of the selection, but it failed below 3%.
[A later entry](bound-mass-and-nuclei.md) has the cause and the repair.

**The rotation curve** first reused the direct sums of the operators' force check, for at most 256 points. So its force was
that of half a step later, and its last digits depended on the split. That entry describes what replaced it.
