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

This is worse than 0.7 in three ways, and naming the IDs mends each. A satellite that is no peak is not found. In a run of over 650,000 particles, a clump needs more than 100 particles, since no server looks at every particle any more.
And masses deep in a host are up to 8% too high, or 27% for two discs that overlap, where 0.7 was tuned to 5% and 20%.

## Masses

`bench/catalogue_accuracy.py --n 40000` has 602 cases in the seeds 201 to 216. The rules were chosen on these. [The guide](../docs/concepts/performance.md#series-and-catalogues) has the result on other seeds.

| Unbinding | Within 5% | Worst |
|---|---|---|
| Release 0.7, whose guide said 597 of 600, from before its last change | 584 | 22% |
| Each source alone, in the better of two frames | 593 | 25% |
| The frame of the centre of mass only if it keeps two thirds | 598 | 25% |
| All begin again in the frame that the first pass has led to | 599 | 10% |
| That twice | 599 | 10% |
| **The first pass in the frame of the tracked core** | 602 | 4.5% |

All the misses were remnants near their end, which have several self-bound sets. The last rule is close to the reference's own, so the agreement shows that both follow one definition, and not that such a remnant has one true mass.

## Who is bound to whom

`bound` judges systems by the energy of their centres of mass in their true mutual potential. We had expected that to be enough. But in a parabolic encounter that began with overlapping haloes, the kinetic energy was 1.21 times the potential one, and still 1.02 times after the passage, although the two merge.
So overlapping systems of similar masses get an allowance of up to 35%, which we recall as the usual limit for a head-on merger and did not measure. All get 4%, so that a parabolic orbit is not decided by noise.

## One velocity

A nucleus of 200 particles has a mean velocity that is 8 km/s off. The whole galaxy's is exact at rest, but tens of km/s off after a passage. A fixed share in between fails on both sides.
So the sphere grows while its mean agrees with those of all smaller ones. By our estimate a tolerance of two errors would stop 4% of quiet galaxies early, so it is 2.75. The price is that a real drift of up to about two errors goes unnoticed.
`centres` sums the shells in the round in which it measured densities anyway.

## No errands

The old catalogue dealt its work out to other servers, since it read every particle. The new one reads samples, so the front server does it alone, one system after another. That removed a protocol, and the question whether another release computes the same.
Its time grows with the number of clumps, and not with the number of particles.
