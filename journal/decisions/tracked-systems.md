# Tracked systems

[The catalogue of 0.7](catalogue-of-groups.md) guessed each step's systems from positions and velocities. It had six open wrong answers, and each fix had added a special case: seeds, shoulders, patches, skirts, partners and passers.
`centres` searched 160,000 particles for seeds whenever it found fewer peaks than were asked for, and took 5 to 8 s at the median of a working day. Yet the benchmark's truth, and the advice in every open bug, was to unbind a system's own particles.

So a system is now a fixed set of particles, as in HBT+ and Symfind. `query/groups/tracking.h` has the method. We read neither code, and took the outline from a tester's report (a model).

| Option | Verdict |
|---|---|
| Mend the finder of single steps | Its open bugs each needed a new design of the fits |
| Track from output to output, as HBT+ does | A pool keeps few steps, and an ID would depend on which had been asked for |
| **Sources that are fixed in the step `since`** | Chosen. A catalogue depends on two steps, and nothing is stored |

## Clumps without a label

A file from another code has no galaxy numbers, so something must still find clumps in one step. The survey of `centres` gives the peaks of density. What is hard is whose a particle is, since a clump binds many of its host's.
The old models were spherical, and so took a cold disc for a thin medium. Now the host itself is the model: the clump's well is put at another place on its orbit, and the clump ends at the energy beyond which it holds less than twice what that control does.

| Tried | Result |
|---|---|
| Grow a clump until it gains under 2% | It ran away into its host wherever the host's centre was misjudged. 7 of 30 small satellites were lost. It now stops at 20% for three times the radius, unless its control is empty, and never takes in a heavier nucleus |
| Take the host to be a heavier peak | A flat core beside a compact satellite is no peak, and 12 of 13 such scenes gave one group. The median of the mass is now tried as a host |
| Accept that host whenever the peak lies away from it | It cut a nucleus out of its own disturbed halo, and `bound` fell from 120 to 22. The rest must now be bound, and be no denser about the peak than at its middle |
| Look for that host before looking for passers | At the very centre the control overlaps the clump, so only a quarter of a passer was taken out. Two unbindings now come first |
| Give up as much mass at the edge as the control holds | It mended an excess of 5 to 8% in compact satellites, but left 7% of two merging galaxies in no group, and a satellite in a disc 22% too light. Taken out |
| Keep the narrower fit if the wider one gains only noise | It mended one satellite that was 5.3% too heavy, and lost a compact one in a core. Taken out |
| The point opposite the host as the control | Not built. Initial conditions often have a twin just there |

This is worse than 0.7 in two ways, and naming the IDs mends each. A satellite that is no peak is not found. In a run of over 650,000 particles, a clump needs more than 100 particles, since no server looks at every particle any more.

## Dividing systems that overlap

At first a clump took all below one energy, which [gave it too much](../bugs/closed/overlapping-clumps-were-divided-roughly.md). A NumPy model of the fit, which began from the true members, tried the rules below on 16 seeds of each scene of `tests/support/spheres.py`.
These are the mean error of the lighter system's mass and its scatter, in percent.

| Rule | Two discs | Two spheres, 1 and 0.7 | 0.3 in a flat core | 180 particles in a disc |
|---|---|---|---|---|
| One energy, one control | +37 ± 4.4 | −5.5 ± 3.9 | +1.4 ± 2.9 | +12 ± 19 |
| Rank by the energy over the binding to the host | +0.7 ± 5.0 | +1.8 ± 2.1 | +0.5 ± 3.3 | +6.6 ± 18 |
| That with five controls | +0.7 ± 4.6 | +0.9 ± 1.4 | +0.4 ± 2.9 | +2.5 ± 8.2 |
| **That with the mean of all limits that score well** | +0.8 ± 2.6 | +0.8 ± 0.7 | 0.0 ± 1.7 | +1.4 ± 6.6 |
| Those two, but by one energy | +34 ± 2.4 | −6.4 ± 1.0 | +0.6 ± 2.0 | +3.0 ± 8.0 |
| Five controls, and as much mass as exceeds them up to half of the limit | −6.3 ± 1.3 | −0.3 ± 0.7 | −0.5 ± 1.5 | −1.9 ± 7.0 |

So the rank removes the bias, and the other two the noise. A particle that its host does not bind has a very low rank, so the clump keeps it.
The product still failed on half of the pairs of discs, for another reason: the median of their mass passed for a host without a peak. Rejecting such a host if the rest is denser about a peak missed one pair in eight.
Looking for it only in what the other peaks leave lost it beside two compact satellites, since one of them had taken it whole. It now counts if, without it, some peak gets particles whose middle is nearer to that host than to the peak.

Fresh seeds then showed a tilted disc of half the mass, 2.5 scales from its host, whose peak has only 0.6 to 1 times the prominence that counts. Of 10 such pairs four were one group, and two were 68 and 109% off.
Moving the host without a peak until it settles mended those two, but the middle of the larger disc was still cut out as a satellite in 2 of 20. Comparing its velocity with its neighbours' did not help there, though it removed a false group of 52 particles from the middle of a lone disc, and demanding that it outgrow its first sphere left 1 of 30.
So the two best peaks that noise could have made are now tried too, unless a clump binds them. On the fresh seeds 100 to 129, 29 of 30 pairs are then found, all within 16%, and 30 pairs of parallel discs are within 12%. Two of 50 earlier pairs were about 30% too light.
Two small satellites can share one peak of the survey, so a knot among the nearest particles that no clump holds is tried as well. Beside a large clump that gave a false group of 60, so it is done only for small ones. That finds all of 30 satellites of 115 particles on six seeds. Two that lay 6 apart on one seed were 9% off, and all others within 5%.

## Masses

`bench/catalogue_accuracy.py --n 40000` has 602 cases in the seeds 201 to 216. The rules were chosen on these. [The guide](../../docs/concepts/validation.md#stripped-satellites) has the result on other seeds.

| Unbinding | Within 5% | Worst |
|---|---|---|
| Release 0.7, whose guide said 597 of 600, from before its last change | 584 | 22% |
| Each source alone, in the better of two frames | 593 | 25% |
| The frame of the centre of mass only if it keeps two thirds | 598 | 25% |
| All begin again in the frame that the first pass has led to | 599 | 10% |
| That twice | 599 | 10% |
| **The first pass in the frame of the tracked core** | 602 | 4.5% |

All the misses were remnants near their end, which have several self-bound sets. The last rule is close to the reference's own, so the agreement shows that both follow one definition, and not that such a remnant has one true mass.

The seeds 301 to 312 then had 11 misses among 427, for three reasons.

| Misses | At fault | The cure |
|---|---|---|
| 7, by 20 to 140% | The reference. Three satellites had swallowed another or caught its debris | It unbinds that debris too. It takes from the catalogue only whose it is. Offering it all debris of lighter satellites was tried, but counts streams that the product gives to the main host on purpose |
| 3, by 5 to 8% | The reference. It stopped after two frames, where a remnant still went from 156 to 147 particles, and it never tried the centre of mass | It repeats until nothing changes, in both frames of the guide |
| 1, by 16% | The finder. Its next frame was the mean of what the median of 31 particles binds, which leans toward that noisy median | It takes the mean of what the last frame binds, and repeats until the mass changes by under 1%. Repeating alone made that miss 22% |

Those seeds now have 428 satellites, all within 3.5%.

What a system loses first went to the deepest potential at its place. A tester (a model) showed that this is nearly always the main host's, so two merging satellites lacked 38% of their mass until their cores met.
It now goes to the system with the strongest tide, if it is bound to that. That alone gave one satellite a passing stream, and 16% too much, so the two must also be closer than halfway to the main host.

## Who is bound to whom

`bound` judges systems by the energy of their centres of mass in their true mutual potential. We had expected that to be enough. But in a parabolic encounter that began with overlapping haloes, the kinetic energy was 1.21 times the potential one, and still 1.02 times after the passage, although the two merge.
So overlapping systems of similar masses get an allowance of up to 35%, which we recall as the usual limit for a head-on merger and did not measure. All get 4%, so that a parabolic orbit is not decided by noise.

## One velocity

A nucleus of 200 particles has a mean velocity that is 8 km/s off. The whole galaxy's is exact at rest, but tens of km/s off after a passage. A fixed share in between fails on both sides.
So the sphere grows while its mean agrees with those of all smaller ones. `centres` sums the shells in the round in which it measured densities anyway.

At first it stopped hard, at 2.75 errors of shot noise. But a nucleus among coarse halo particles really wanders by up to 3.4 such errors, and a tester (a model) saw the velocity of a lone galaxy jump between 0 and 13 km/s.
A floor of some percent of the dispersion would hide a real drift of 10 km/s at any resolution. So the error of an inner sphere is now at least that of equipartition with the particles of the wider one, which falls as the resolution rises.
The result is the mean over all tolerances from 3.5 to 5 errors, so it is continuous in the sums.

We tried the rules in NumPy, on 12 to 17 steps of each run. These are rms errors in km/s. The truth is 0 for the three lone galaxies, of 20,000 and 100,000 particles. Otherwise it is the mean of a galaxy's own particles within 4 to 12 kpc, which is itself a few km/s off.

| Rule | Lone galaxies | Host and satellite, 7:1 | Equal merger |
|---|---|---|---|
| A hard stop at 2.75 errors of shot noise | 2.5, 4.8, 1.1 | 6.6, 4.0 | 20.0, 10.9 |
| Equipartition, and tolerances of 3 to 5 | 0.0 | 5.7, 5.3 | 13.6, 13.8 |
| The same, with the error of the difference of two nested means | 0.0 | 3.4, 4.1 | 10.6, 12.4 |
| That with tolerances of 3.5 to 5.5 | 0.0 | 3.9, 4.5 | 11.8, 13.6 |
| That without going back one sphere at a stop | 0.0 | 6.2, 8.0 | 13.5, 14.8 |

The second rule took the greater of the two spheres' errors, and so overlooked a halo that drifted at 60 km/s. Under the third, lone galaxies reached 3.0 errors, so the range begins at 3.5.
A stricter second pass for galaxies that had proved to be disturbed stopped at wandering nuclei, and was worse.

## Whose peak it is

`centres` summed a host's particles into its satellite's velocity, which was 90 km/s off for a dwarf in a disc. It now sums only the label that makes the peak.
The label with most of the nucleus's mass could be the host. So each label counts by its part in the sphere's stiffness, to which a medium that is only spread through it adds nothing.
We first took the excess over a uniform sphere. A thin disc has such an excess, and gave a dwarf 141 km/s for 219.
A remnant's peak is made by two labels. The second is added as far as it moves with the first, since half a remnant need not be at rest when the whole is.
A label's sum has no reason to stop halfway to another galaxy, and so reads more. To pay for that, only the centres that will be listed are summed beyond their nuclei, where up to 16 more were.

A satellite without a label has no range of IDs to sum. If a peak of the same label could give 2% of its nucleus's density, `centres` draws a sample from within three radii and unbinds it, which takes one more round.
In eight built-in encounters whose IDs we renumbered, the errors of the six satellites fell from 0.8, 3.7, 13, 30, 57 and 73 km/s to 0.4, 2.0, 3.0, 2.6, 2.3 and 20. Those of two equal galaxies 1 kpc apart fell from about 90 to 5.
Two equal galaxies that were 3 kpc apart at 400 km/s bind each other's particles, and went from 26 to 30.

A plain `centres` of `encounter:n=1e6` on two servers took 255 to 270 ms of CPU time after these changes, and 243 to 264 before. Each figure is the mean of eight uncached requests, on a busy machine.

## No errands

The old catalogue dealt its work out to other servers, since it read every particle. The new one reads samples, so the front server does it alone, one system after another. That removed a protocol, and the question whether another release computes the same.
Its time grows with the number of clumps, and not with the number of particles.

## Speed

Each release served step 0 on four one-thread servers of one busy machine. These are medians of seven uncached requests, in seconds, asked of the releases in turn. `groups` was asked once.

| Model | Query | 0.6 | 0.7 | Tracked |
|---|---|---|---|---|
| Two galaxies, 2 million particles | `centres` | 0.30 | 0.31 | 0.34 |
| | `centres` with `count=4` | 0.25 | 2.52 | 0.32 |
| | `groups` | 10.6 | 9.1 | 1.5 |
| | `bound` | 0.35 | 0.86 | 2.7 |
| 13 galaxies, a million particles | `centres` with `count=4` | 0.28 | 0.27 | 0.28 |
| | `groups` | 5.8 | 7.6 | 2.9 |
| | `bound` | 0.17 | 0.18 | 2.1 |

`centres` now sums shells about each nucleus, which probably explains its last tenth or two. `bound` has become slower, since it always surveys the selection and unbinds each source.

### Fewer force passes in an unbinding

`bound` of two overlapping galaxies made 54 force passes over its last sample, since it begins again in each new frame, and most rounds remove only a few particles.
All frames now share the first pass, and a round that has removed up to 500 particles subtracts their potential directly. These are CPU seconds for `encounter` with 400,000 particles, in one run each on a loaded machine. All gave the same mass, to the last digit.

| Variant | CPU |
|---|---|
| Before | 4.7 |
| No second walks where pulls cancel | 4.9 |
| That with an accuracy of 1e-2, or 3e-2 | 3.2, 2.7 |
| **The shared first pass and the subtraction,** which were not timed apart | 2.1 |

The last keeps the run's accuracy. What is left is spread out: the tree's pairs take 15%, the subtraction 11%, and the survey's neighbours 12%.

We also looked for cheap cuts in the wide queries of the working day, with 2 million particles, and found none. A profile with kinematics takes 34 ms of CPU, a histogram 20 and a picture 42.
No function has over a fifth of that, and the greatest is mostly the unpacking of blocks, which is vectorised already. `centres` takes 350 ms, of which the census has 19% and the search for its parcels' neighbours 21%.
