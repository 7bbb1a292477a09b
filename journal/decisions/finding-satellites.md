# Finding satellites

`bound` had called a living satellite destroyed in two reviews, and `centres` omitted whole galaxies ([the bugs](../bugs/closed/satellites-were-missed.md)).
[The first repair](bound-mass-and-nuclei.md) had tuned the frame of the unbinding, but kept its assumption that the remnant lies deepest.
Both queries also saw only one sample of about 30,000 particles, in which a small satellite has a handful.

## Where to look

The method must have a bounded cost for a billion particles, and give the same bits on any split. Only the last of these was built.

| Option | Why or why not |
|---|---|
| A larger sample | Its shot noise still hides a satellite in front of a host, and every particle travels to one server. |
| Each holder lists the peaks in its slices | It would see the smallest systems. But a cut can halve a peak, so the answer would depend on the split. |
| A census in cells that a sample has planned | Chosen. The question takes a byte for each split cell. The answers are integer sums, which relays add. The cells have little noise, so a system needs only enough sampled particles to get a cell of its own. |

A peak is judged by its contrast with the saddle toward a denser peak, against what shot noise and the shapes of cells can give. The old rule asked for
a share of all particles, which no small satellite has. Inclined discs of up to 24 million particles in all gave no false peak.

## How to unbind

In a fixed frame, removing unbound particles from any larger set leaves the whole bound system. So only the frame has to be right, and it now comes from the
particles nearest to a peak. The size of the system is unknown at that point. So each peak gets one sample from nested cubes, which is dense at the peak and thin far away,
and all are drawn in one round. That replaces the three rounds of narrowing. The most massive result is measured again in an even sample.
If over half of the selection is bound at the first attempt, no other system can outweigh it, and the survey is skipped.

For `sample`, weighting the particles would multiply a black hole or lose it, and a refusal would stop working scripts. `bound` samples by itself, so it now answers for the whole selection.

## Trials

`bench/stripped_satellites.py` evolves satellites of 12,000 particles, over 3.7 decades of mass, in isothermal, disc and live hosts. It takes three outputs of each.
The reference is direct summation, in a frame that comes from the IDs of the original nucleus. "Buried" adds 500,000 particles: unbound copies of the debris for `bound`, and a galaxy for `centres`.
We looked at seeds 0 to 29 while writing, and changed no constant for them. These are the 71 remnants of 100 particles or more from the fresh seeds 100 to 129.

| Query | Missed by eb82e7a | Missed now | Missed above the stated resolution |
|---|---|---|---|
| `bound` | 2 | 0 | 0 of 69 |
| `bound`, buried | 13 | 0 | 0 of 71 |
| `centres` | 0 | 0 | 0 of 53 |
| `centres`, buried | 35 | 5 | 0 of 28 |

[The guide](../../docs/concepts/validation.md) has the errors of those masses. On the first seeds the worst was 14%, for a remnant whose reference itself moved by 11% with a better frame.
Our first reference averaged the shallowest particles by mistake, and we briefly blamed its offsets on the widening spheres.

A count alone does not state the limit. In a live host whose particles are 140 times heavier, `centres` missed a remnant of 280 particles, which weighs as much as two of the host's.
So `resolution_mass` uses the heaviest common type.

We also put 13 subhaloes about a disc galaxy of 0.3, 2 and 24 million particles. The last of these uses the fixed samples. `centres` found all 26 that had
`resolution_count` particles, and 9 of the 13 smaller ones. In one case `bound` joined two subhaloes that were 100 kpc apart, but only 25 km/s apart in velocity.
Each one's own potential holds its particles in the other's frame. [Such pairs are now parted](../trials/trials-of-inputs-and-satellites.md#satellites).

## Cost

These are milliseconds of CPU time in a whole pool of three servers, for `merger`, before and after. Each is from one series on a busy machine, so a third either way is noise.

| Query | 100,000 particles | 2 million | 32 million |
|---|---|---|---|
| `centres` in spheres like the working day's | 16, 24 | 75, 116 | 186, 412 |
| `centres` of everything | 43, 140 | 83, 307 | 123, 220 |
| `bound`, where most is bound | 243, 220 | 323, 357 | 337, 393 |
| `bound` of a sphere in the outer halo | 7, 33 | 77, 500 | 200, 1,470 |

So `centres` costs about twice as much. A large selection is counted in the holders' fixed samples, so 1.2 billion particles need a census of 19 million. That size was not run.
