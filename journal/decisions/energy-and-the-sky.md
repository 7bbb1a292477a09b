# Energy and the sky

**The problem.** A paper on a stream needs E against Lz, and the stream on the sky. Both needed a download, and potentials stopped at 200,000 particles.

## The sky

It is arithmetic on one particle, so it is five more quantities. Three choices were not obvious:

- **Handedness.** Astropy's galactocentric axes are right-handed, and galpy's left-handed. Putting l = 90° along the observer's rotation would suit both, but would mirror a sky in silence. Ours is always right-handed.
- **The range of l.** Catalogues use 0 to 360, and maps −180 to 180. With only the first, such a map would lose half of its particles. So a range that begins below 0 uses the second.
- **Units.** Degrees and mas/yr are the only quantities that are not in the run's units. Nobody compares proper motions in km/s/kpc.

## The potential

A particle's potential depends on all the others, and steps are stored without it. We weighed four designs, and built the last.

| Design | Why not |
|---|---|
| A force pass among the holders | It has the export's very bits. But one slow or dead holder stops all, where a scan just asks another. |
| Each slice asks all others for the cells that it needs | The scans grow as the square of the slices, to 25 million on 600 servers. |
| Each slice runs the force code on itself and on an outline of the rest | It depends on the split, needs whole slices even for a sample, and needs a cache on each holder. |
| One model of the mass, sent with the task | It smooths away the nearest neighbours. |

The model is a [census](finding-satellites.md) for each softening length. Each leaf becomes a spline cloud with its true variance, which cancels the mean error.
A leaf with one massive particle has that particle's very bits, so black holes are exact, and so is nearly all of a run of under 16,384 particles.
A leaf is split while its quadrupole could be 0.4% of the potential of all other mass. That rule also zooms in on a far clump that the first sample has missed.

The errors are relative to `export --forces`. The unusual inputs are those of `tests/support/workloads.py`, with 220,000 particles.

| Input | Median | 99% | Worst |
|---|---|---|---|
| `merger`, 1 million | 1.5e-4 | 7.6e-4 | 2.5e-3 |
| `merger`, 8 million | 1.2e-4 | 7.0e-4 | 1.5e-3 |
| A bare disc of 300,000 | 1.5e-4 | 7.6e-4 | 2.0e-3 |
| Three systems far apart | 3.2e-4 | 1.4e-3 | 7.4e-3 |
| Nested clumps | 1.6e-4 | 1.1e-3 | 1.3e-2 |
| A sheet of no thickness | 8.4e-4 | 2.5e-3 | 6.7e-3 |
| A soft halo with hard stars | 8.9e-4 | 2.6e-3 | 5.7e-3 |
| Masses over 19 decades | 3.0e-4 | 3.4e-3 | 4.0e-2 |

500 separate clumps do not fit into the model's 24,000 split cells, and need [corrections](#corrections).

**The cost.** A model takes 0.6 to 1.1 s of CPU for the merger. The times below are for a histogram of all energies, on a loaded machine, in one run each.

| Variant | CPU for each particle | 99% error in the bare disc |
|---|---|---|
| One list of sources for each leaf, with an opening angle of 0.45 | 3.8 µs at 2 million | 5.7e-4 |
| The same at 0.75 | 1.9 µs at 1 million | 1.2e-3 |
| The same at 1.0 | 1.3 µs at 1 million | 3.4e-3 |
| At 0.6, with the gentle sources interpolated from 27 nodes (chosen) | 2.6 µs at 1 million, and 1.3 µs at 8 million | 7.6e-4 |

We first suspected that the loop was not vectorised. It was, and making the lists took two thirds of the time at 500,000 particles. That part does not grow with the run.
The interpolation's own gain was not measured apart from the angle's.

## The potential for other tools

`field` is the direct sum of `rotation-curve` at any points. The model above would allow far more points, but its forces would be much rougher than its potentials, and other tools use this query as their truth.
`expansion` has galpy's normalisation, since that can be checked term by term. Its terms are reproducible sums, so it has the same bits on any split. galpy's gamma functions become products, because libm's differ between machines.

**Tests.** `tests/python/test_potential_for_other_tools.py` compares with galpy's coefficients and with a direct sum.
`tests/cluster/test_energy_and_the_sky.py` compares with galpy's coordinates and with NumPy on an export.

## Heavy particles

A leaf's quadrupole does not show the well of one heavy particle in it, so stars beside black holes were off by several percent. Giving small families a leaf for each particle mended only holes with a softening of their own.
Now a census also finds each leaf's greatest mass, and a leaf is split while that particle's lost well could be 0.2% of the potential. Sums of powers of the masses would have needed no greatest value, but they either overflow or overstate it in a leaf of thousands.
We first split for every such particle. The outer halo of `merger` with a million particles then filled the model, which took 12 s in place of 1.4, and beside some of 5,000 heavy particles the potential stayed 24% off.
So the heaviest 24,000 of a family go first, if they stand out from the rest, and the rest follow only in a family of up to 65,536. Those two cases then took 1.4 s and were 2e-4 off. 12,000 heavy particles no longer all fit, and one of 30 neighbours was 3% off.
Such splits may take only three quarters of the cells, because they uncover close pairs, which are rough. A cell of a few heavy leaves also has a large octupole, so it is opened if that could be 0.1% of the potential.

With 3,000 holes among 30,000 stars, the median error is 6e-5 and the worst 3e-3 (`test_potentials_beside_heavy_particles.py`, by bins).

## Tiles

[Corrections](#corrections) have replaced these, and the crowd.

A model that had run out of cells for heavy particles was used all the same, and that was the 3%. Now a model counts only if neither its roughness nor its graininess is over the limit.
Otherwise its box is halved, and each half gets a model of its own. A query scans each tile in which it selects anything, and the sums are added. That replaces the model of a query's own region, in which a particle had another potential than elsewhere.

| Option | Verdict |
|---|---|
| More cells | The sums of a census take 47 MB at 65,536 cells, and it only moves the limit |
| Refuse what does not fit | It refuses small galaxies, for an error that few of their particles have |
| The front server computes tree potentials | The bits would depend on the split |
| Holders add the wells of near neighbours, with ghosts from other slices | It alone would mend the crowd too. It needs a new kind of task and a search across blocks, and was not built |
| Call every particle heavy that has lighter ones near it | Not built. The halo of every large merger would qualify, and need dozens of tiles |
| **Tiles** | Chosen |

These are Plummer spheres with a softening of a thousandth of their scale, on two servers of a loaded machine, in one run each. The heavy particles have five sixths of the mass. 30 light ones were put one softening from a heavy one.

| Heavy and light particles | Seconds | Worst of the 30 |
|---|---|---|
| 12,000 and 70,000 | 36 | 1.7e-4 |
| 30,000 and 100,000 | 82 | 2.0e-4 |
| 60,000 and 100,000 | 126 | 1.3e-4 |
| 100,000 and 100,000, which is a crowd | 4 | 1e-1 |

So the crowd's wells are still smoothed away. The worst of that run's 130,000 bins was off by 5e-3, since the share of space in which a well shows falls with the square of the number of particles. The answer now states the bound, as `missing_well`.
Small galaxies pay a little: `merger` with 60,000 particles went from 9.5 to 15 s, and its worst bin from 1.7e-3 to 7e-4. Encounters of 20,000 and 100,000, and `merger` with 200,000, have the same errors as before.

## Corrections

Tiles gave every heavy particle a cloud, wherever it was. But a well matters only to the few particles that lie in it. So the front server now fetches the leaves that stay too rough or too grainy, in patches of up to 65,536 particles.
At each particle in and around them, it compares their true potential with that of their clouds. Differences of over 5e-4 of the potential travel with the model, by ID (`query/answers/near_wells.h`).
The patches follow the model's tree, so the bits do not depend on the slices. A query works out only the patches in which it selects anything, and is divided by boxes if it has over 200,000 corrections.

That needs no ghosts and no new kind of task, and mends close pairs and separate clumps alike. So the tiles, the crowd, `missing_well` and the 413 are gone.
A heavy particle is still split off if it is one among 64 or more, since that spares fetching its neighbours in a large run. A family of up to 4,096 gets a leaf for each particle: with 1,024, the median error beside 3,000 holes was 2.2e-4.

These are the CPU seconds of both servers for a step's first mean of all potentials, in one run each on a loaded machine. The last row is the crowd of the table above.

| Input | Tiles | Corrections |
|---|---|---|
| `merger`, 60,000 | 17.6 | 6.8 |
| `merger`, 300,000 | 5.5 | 6.5 |
| `merger`, 1 million | 7.5 | 8.7 |
| `merger`, 4 million | 16.6 | 16.8 |
| 100,000 heavy and 100,000 light particles | 3.4, and 9.9% off beside one | 6.6, and 0.009% off |

**The cost.** One server does this work, at about 15 µs for each particle of those leaves on that machine. An ordinary large run has few, since its wells are softened away. But a hundred million particles in thousands of clumps, or among tens of thousands of heavy ones, would take it about half an hour, where tiles took minutes or refused. A region shortens that, and a `sample` does not. No run of that size was tried.
