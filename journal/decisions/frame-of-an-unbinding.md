# The frame of an unbinding

**The problem.** Whether a particle is bound depends on the frame. Ours was the mean velocity of the deepest particles that the last frame had left, and [in a disc that ran away](../bugs/closed/resting-discs-moved.md).
We measured each option on the seeded galaxies of `tests/support/lone_galaxies.py`, with 6,000 stars and three steps each. With the old rule, 43 of the first 48 steps had a velocity that was over 10 km/s off, a false group, or over 3% too little bound mass.

| Option | Result |
|---|---|
| Also unbind in the frame of the peak of density, and keep the heavier result | Not enough, so not built alone. In 21 of those 48 steps the disc binds nothing at rest, while a patch binds about a fifth of it. One disc bound 4.43 both at rest and at 155 km/s |
| Keep the heaviest of all frames, and drop a result if its well holds as much at other places on its orbit | 2 of the 48 steps were still off. But one stripped satellite became 17% too heavy, and another passed for a patch and became 9% too light |
| Keep the old frame, drop only what the controls match, and let the peak's frame only begin a second search | The satellites were right again. But the frame runs to the densest arm of an evolved disc, where the controls hold under half as much, so seven more of 189 steps were off |
| Also drop any result that reaches over a centre about which the particles turn | Two discs still had five groups, since their peak was itself a knot in an arm |
| **That about the peak or the centre of mass, whichever the particles turn about more** | Chosen. No disc has a second group with the default `since` |

**Heavier is not truer.** We had expected the heaviest result to be the right one, and a definition without any frame. So we searched all frames for eight stripped satellites, by direct sums.
One that binds 177 particles in the frame of its nucleus binds 256 in a frame that moves 50 km/s toward its tidal tail, and the others gained 1 to 16%. That is the same runaway, with shear in place of rotation.
So a system that does not turn keeps the frame in which its own nucleus rests. The frame of the peak of all its particles includes the tails, and there bound 208.

**A remnant has several such frames.** Two remnants had 190 and 123 particles, where a direct unbinding that begins elsewhere settles at 182 and 118, in frames that are 5 km/s away. We guessed that our search, which ends once two frames bind the same mass within 1%, had stopped early.
Demanding too that the nucleus rests in the frame within its standard error, or half of that, changed neither, so we took it out. Going on until the mass does not change at all gives 190 and 125.

**What is left.** In 11 of 189 steps, a query was still over 10 km/s off or listed a second centre or group, before the last changes below. Nine of these have a live halo of only 6,000 particles, each of which outweighs 10 to 50 stars and raises knots in the disc. `centres` then gives such a knot, which is the densest point.
In 36 steps of nine disc galaxies that a rigid host strips, `groups` was within 3% of a direct unbinding in the frame of `centres`, and so was `bound` but for one step, in which it was 10% heavier.

## The velocity of a disc

A sphere that lies a little off the middle of a disc has the velocity with which the disc turns there. The centre of a disc without a bulge errs by a tenth of its sphere's radius, so that gave 10 to 33 km/s, and made the nucleus seem to cross its surroundings.
[The growing sphere](tracked-systems.md#one-velocity) now counts that as noise: the sphere's angular velocity times the error of its centre. This needs six more sums in each shell. A system that does not turn gets no such allowance, so a real drift of its halo still shows.

That alone was too generous for two discs that overlap and have no numbers. These are the errors of `centres` in 30 such pairs, whose centre of mass moves at 0.23:

| The allowance | Median | Worst |
|---|---|---|
| None | 0.05 | 0.09 |
| For every wider sphere | 0.17 | 0.21 |
| That times the density at the sphere's rim over its mean | 0.11 | 0.19 |
| Only if the two centres of mass are within 0.25 to 0.5 radii of the nucleus | 0.15 | 0.19 |
| Within 0.15 to 0.3 radii | 0.05 | 0.10, but a lone thin disc with a small sphere was 0.06 off |
| Within 3.5 to 5 errors of the centre | 0.06 | 0.19 |
| **Within 2.5 to 3.5 errors** | 0.05 | 0.10 |

The last limit was chosen on these pairs.

In five steps of a barred galaxy of 120,000 particles, `centres`, `groups` and `bound` differed by 2.7 to 5.4 km/s, and now by 0.3 to 4.5. But all three still [give it the velocity of its nucleus](../bugs/open/sloshing-nucleus-gives-the-velocity.md).

## Knots

The densest point of a thin disc is a knot of noise, which passed for a peak in 2 of 120 discs. A nucleus now gives way to the wider sphere about it, if it is no denser than that one's middle within four standard errors.
We first asked for a contrast of two, as between other peaks. That lost a faint satellite that crosses its host's core.

## The cost

These are CPU seconds of both servers together, before and after, for step 0 of models on which no rule was chosen. Each is one request on a loaded machine, or the mean of three for `centres`, so a fifth is noise.

| Model | `centres` | `bound` | `groups` |
|---|---|---|---|
| `encounter:n=4e4` | 0.07, 0.07 | 1.25, 1.42 | 0.30, 0.32 |
| `encounter:n=4e5,2.separation=40` | 0.14, 0.14 | 1.86, 1.74 | 1.29, 1.01 |
| `galaxy:n=2e6` | 0.19, 0.18 | 0.76, 0.72 | 0.85, 0.89 |
| `galaxy:n=2e5,halo_mass=0` in a rigid halo | 0.11, 0.12 | 4.05, 2.02 | 1.61, 2.82 |

A system that binds 99% of its particles needs no further frame. A disc pays for one more pass, in its centre's frame, and `bound` no longer measures its false satellites. `shape` of the last two discs went from 0.26 to 0.35, and from 0.13 to 0.19.
