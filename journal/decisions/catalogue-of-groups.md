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
| The same with 100, which [was replaced in turn](#a-satellite-keeps-its-own-particles) | 4 | 12 | 0.55% |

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

## A satellite keeps its own particles

On new seeds, those rules left 11 of 146 masses over 5% off. Listing the particles that differed showed three causes.

1. **Capture.** A heavy satellite that ploughs through its host really binds hundreds of the host's particles, at any contrast. But a study of mass loss asks what is left of its own.
   So the contrast of 100 is gone: a particle stays with whoever had it in the reference step, and a satellite takes none from another group. Two satellites may merge, so
   a group also inherits from any vanished group that had 3 of its 48 tracers.
2. **Models that were too small.** Much of a remnant near its end is less dense than its host, so the fit left it out, and masses were up to 66% too light. A group that has lost a fifth of its mass is now unbound
   once from all that its ancestor's potential could hold, and its model gets the potential of the result. Keeping the ancestor's potential would save that round, but the debris would then be missing from the host.
3. **Interlopers in the reference step.** Where a satellite is densest, it also gets the host's particles that happen to be there. The densities say how much mass that should be, and it gives up as much at its edge.

We developed these on the seeds 101 to 108, which have 293 cases.

| Method | Over 5% too light | Over 5% too heavy |
|---|---|---|
| Before | 8 | 9 |
| The three changes, but a satellite still takes what no rival can hold, and the edge also acts during the fits | 2 | 6 |
| The same, with every model's potential allowed to be 1.6 times as deep, and not 1.3 | 3, of which one was not found | 6 |
| **No such capture, the edge only for membership, and the wider margin only for stripped groups** | 2 | 3 |

The worst of those five is 96% too heavy. It has swallowed another satellite, which the labelled reference cannot count. The others are within 9%.

## The result on new cases

The seeds 201 to 216 of `bench/catalogue_accuracy.py --n 40000` played no part in choosing the rules. Direct unbinding keeps 100 particles in 600 of their cases, and the catalogue found all.
The median error of a mass was 0.4%, but **three were 5.6 to 7.4% too heavy**, so the goal is not wholly met. They have 117 to 185 particles, so about ten make the difference.
On the first eight of those seeds, the earlier rules missed in 8 of 298 cases, by up to 51%, and these in 2.

The 32 catalogues of the other eight also listed 11 groups of 52 to 106 particles that match no satellite's nucleus. We did not check which are clumps of debris, and which are patches of the disc.

Since [the unbinding tries two frames](../bugs/closed/unbinding-ran-away.md), those seeds give 584 of 602 within 5%, and the first three of them 96 of 103. All 18 others are too heavy, by up to 22%. A stripped remnant has several self-bound sets, and the catalogue now finds a heavier one.
By direct summation in their centre of mass's frame, 17 of the 18 groups keep at least 97% of their members, and the other 87%. At most 4% of their members came from other galaxies. Against a reference that tries that frame too, 592 are within 5%. So we changed the published figure, and not the code.

## Making it cheaper

Beside a run, a catalogue gets only the queries' share and the idle time, so its CPU time matters most. With 4 million particles, over half of its time went on the search, and a quarter on fitting 371 seeds, of which 327 ended there.

- Before a probe looks for its neighbours, a few of the 64 bodies beside it in the tree's order must be near and slow enough to bind it. Hardly any in a large halo are.
- A seed must pass a lenient form of the test of contrast before it is fitted. We first tried fitting seeds to 3,000 particles in place of 12,000. A false group of 287 appeared in that version, so we dropped that.
- Each server has two errands at a time, since it cannot save up its share while one waits for its scans.

Together they took that catalogue from 40 to 21 core-seconds, measured once each on a busy machine. We did not time them apart.
With 16 million particles on a quiet machine, a catalogue went from 11.6 to 8.9 steps while the run was paused, and from 75 to **50 beside it, which still misses the target of 30**. Each is one run, and other changes to the queries lie between them.
What remains is spread out: sending every particle once, building the boxes' trees, and about 14 rounds of fits that follow each other. One catalogue of that run listed 17 groups, where the model has 16 galaxies.

Ten times the particles took 4.9 times the CPU time, since the fits use samples of a fixed size. For a series it was 8.7 times, for a field 8.8, and for an expansion 10.7.
The field's rise in memory went from 6 to 107 MB, and we did not find out why. The disk allowed 112 million particles, and not 160.

## Names

A merger tree needs every step in order, and must be stored. Then an ID would depend on which steps somebody had asked for. Here it depends on two steps: the one that is asked for, and a reference step.
Forty-eight of a group's particles are looked up there, and vote. A run without cosmology has all its satellites from the start, so its first step serves, and that is always stored. The first catalogue on a server therefore costs two.
