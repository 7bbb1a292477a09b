# The catalogue of groups

`centres` stops at 16 peaks, and its survey misses what has under 1 in 1,600 of the particles. `bound` needs the user to leave the host out. A paper on satellites needs all of them, down to 100 particles,
without labels, with masses within 5% of direct unbinding, and with names that last.

## Finding them

A system of 100 particles is in no sample of a large run, so every particle must be looked at, at about a microsecond each. On the front server alone that would be over 30 steps of 16 servers, and would grow with the pool.

| Option | Verdict |
|---|---|
| A finer census, with peaks found on the front server | Not built. It needs a leaf for every dozen particles on one server, and sees no satellite that is less dense than its host |
| Each holder searches its own slices | Not built. The seeds would depend on the cuts, and so would the catalogue |
| **Boxes planned from a sample, which any server fetches and searches** | Chosen. It sends each particle once, and needs nothing new of the holders |

A seed is a set of neighbours that is bound by its own gravity. Unlike a peak of density, that never arises from shot noise in a hot halo, so no saddles are needed, and a box can be judged by itself.
A large system is not bound on the scale of 64 neighbours, but it is in a thin enough sample. So the same search runs on an eighth of the particles, a 64th and so on, for 14% more work.

Without any overlap between boxes, one of ten satellites of 115 particles that had been put where boxes meet was missed. With an overlap of about two particles, all were found.

## Whose particle is it?

Unbinding alone gives a satellite all of its host's slow particles, and a heavy one then swallows the host. So each group gets a spherical model with a density in phase space, and a particle goes to the densest.

The trials have a host with a disc and 12 satellites, from 150 particles to an eighth of its mass, in six runs of 30,000 to 50,000 particles, at five times over 1.6 Gyr. The reference unbinds each galaxy's labelled particles
by direct summation, and keeps 100 or more in 289 cases. The constants were chosen on these cases.

| Rule | Over 5% too light | Over 5% too heavy | Median error |
|---|---|---|---|
| The densest model, with 16 particles in a bin of energy | 20 | 30 | 1.3% |
| The same with 6 | 23 | 26 | 1.2% |
| Doubtful particles stay with the group that had them in the reference step, unless a satellite is 10 times as dense there | 4 | 17 | 0.75% |
| **The same with 100** | 4 | 12 | 0.55% |

The smaller bins were kept for another case: satellites of 115 particles deep in a host of 400,000 were up to 17% too heavy with 16, and up to 11% with 6.
We had expected the present step to be enough. It is not, because a stripped satellite's density at zero energy is about that of its host, so no rule on positions and velocities can part the two there.

## Pieces of discs and clouds

By its energy, a patch of a cold disc is self-bound. The first version listed 17 of them, with up to 331 particles, in one disc. It also cut a cold uniform sphere into four.
A tidal radius would drop real satellites at pericentre too, so we did not try it. Instead a group must have four times as many particles in its core as lie at five other places on a circle about its host, and 1.5 times as many as lie beside it.
Its own count is first lowered by twice its shot noise, since one patch in hundreds is rich by chance. Small patches still pass, which is why `min_count` is 50 by default.

## Fitting many models at once

The first version took 33 core-seconds for 500,000 particles and 15 satellites, nearly all in the scans of its fits. Each fit drew a sample by type, with up to seven scans, and each thinning had up to twelve rounds of its own.
One rough sample for each fit, and two stages in all, made that 19.

It also showed a flaw: 5 of the 289 satellites were lost, and in one case the host. Three seeds had each taken the whole host in their first fit. In the next, each found it explained by the others, and all collapsed.
Now the model with the deeper potential has its way in such a clash, and the other is fitted again.

| Tried against the 400 seeds of that run, which are mostly in its disc | Result |
|---|---|
| A seed needs 36 particles (742d14f1) | 6% fewer seeds, and 12 satellites lost. Reverted |
| A seed needs few neighbours that move with it | 18% fewer seeds, and no less CPU time. Dropped |
| No lenient seeds at the sides of boxes, which now overlap | 9% fewer, and nothing lost. Kept |

## The result on new cases

`bench/catalogue_accuracy.py 101 102 103 104 --n 40000` played no part in choosing the constants. Direct unbinding keeps 100 particles in 146 of its cases.
The catalogue found all of them, and no ID changed. The median error of a mass was 0.5%, but **11 were over 5% off**, so the goal is not wholly met.

- Seven were too heavy, by 5 to 103%. In six, the excess is particles of other galaxies, which the labelled reference cannot count.
- Four were too light, by 9 to 21%. Each had lost over half of its mass.

The 16 catalogues also listed nine groups of 53 to 143 particles that match no satellite's nucleus. We did not check which are clumps of debris, and which are patches of the disc.

## Names

A merger tree needs every step in order, and must be stored. Then an ID would depend on which steps somebody had asked for. Here it depends on two steps: the one that is asked for, and a reference step.
Forty-eight of a group's particles are looked up there, and vote. A run without cosmology has all its satellites from the start, so its first step serves, and that is always stored. The first catalogue on a server therefore costs two.
