# Cosmological boxes

**No release has this feature.** Its code is in commit 1309a45c. [The next commit](features-left-out-of-0-9.md) took it out.

`evolve` runs periodic, expanding boxes and zoom-ins. Their forces meet the accuracy from the first step on, which the prototype's did not. Pools do not run them yet.

## The problem

The prototype cut the box into 8³ blocks, walked the 7³ around each, and added the rest from the blocks' quadrupoles. At redshift 49 its median error was 2.2e-3 in a zoom and 3.2e-3 in a coarse box, against a limit of 1e-3.
A tenfold finer accuracy cost 37 times as much, and still missed its own limit.

The cause is cancellation. The pulls within a window are about 4πGρ times its half width, and their sum is 4πGρ times the displacement. In 1,000 Mpc/h at redshift 49, those lengths are 440 and 0.25 Mpc/h.

## The options

| Option | Verdict |
|---|---|
| Tighten the prototype's tolerances | The prototype had tried that: see above. |
| Subtract the background in the walk | Cells within a bucket have no shape whose uniform moments could be subtracted, and the isolated walk would slow down. Not built. |
| A mesh with an FFT | It needs an exchange between all servers, and was ruled out beforehand. |
| A window of 3³ blocks | By estimate, order 10 is marginal for particles on the blocks' faces, where N-GenIC puts them. Not built. |
| **A window of 5³ blocks that can be small, and a far field of high order with the background subtracted** | Chosen. With 64 particles in a block, that half width is 78 Mpc/h. |

Images are shifted copies of cells, where the prototype masked every separation. So the isolated code gained one `max` for each packet, and nothing else.

## What each part gave

Errors are relative to each particle's own force, over 2,000 particles, against an independent Ewald sum. The boxes have 64³ particles, and the zooms 237,000, with 256³ in effect. All are at redshift 49.

| Median error in thousandths | 25 Mpc/h | 500 Mpc/h | Zoom in 25 Mpc/h | Zoom in 250 Mpc/h |
|---|---|---|---|---|
| 4³ blocks, order 6 | 0.72 | 1.65 | 0.98 | 1.77 |
| 8³ blocks, order 5 | 0.59 | 1.27 | 0.75 | 1.57 |
| 16³ blocks, order 5 | 0.17 | 0.89 | 0.40 | 0.80 |
| 16³ blocks, order 7 | 0.13 | 0.88 | 0.36 | 0.72 |
| The same with the precise pair kernel | not run | 0.009 | 0.33 | 0.36 |
| Order 10, and a tolerance 30 times finer | under 0.001 | 0.003 | 0.021 | 0.024 |

- **The fast pair kernel was the floor in coarse boxes,** and not the multipoles. Its error is 5.7e-6 over the field's strength, whatever the tolerance. The precise kernel takes three times as long, so it is used only where that is too much.
- **Blocks may grow early.** From redshift 9 on, 4³ blocks cost the least in 25 Mpc/h. The far field of 16³ blocks was 43% of a step at order 7.
- **A lane's own estimate of its field hardly matters.** The prototype discounted it by a tenth of the pulls. That changed the errors by 3% or less, so we dropped that hook.
- **The median force is too high a floor once haloes have formed.** At redshift 0, the 99th percentile was 6.1e-3 even with the lower quartile, all of it in voids. A cap on the floor, at a displacement of 0.1 of the box, brought 3.5e-3 for a quarter more time. A box with half of its particles in haloes still had 8.5e-3 with a cap of 0.08, so the cap is 0.04.
- **The sample's check** is what makes the fitted constants safe. It repeated the walk in a zoom at redshift 9 with too large blocks, and inside a heavy shell, where the first attempt's median error was 4e-3. It took about a tenth of a step, with building the tree.
- **A large run's rough pair kernels** raised the median from 4.2e-4 to 6.6e-4 at redshift 19, and later saved no time that we could measure. Boxes take none of those shortcuts.
- **The far field's order needs the heaviest block too.** With the order from the strength alone, one mass on a block's corner gave a 99th percentile of 1.1e-2. It is now 1.0e-3.

## Wrong guesses

We first took the typical force from linear theory, as the prototype did. That trusts the velocities of the input. A sample of the step's own forces trusts nothing, and keeps a step a function of the positions. The stored displacement now only chooses the blocks.

We expected a body-centred lattice to grow like a fluid. A wave on 16,000 particles lost 0.65%, and a pancake on a cubic lattice of 32³ was off by 0.75%. Both are the lattice's own shear between its planes, which falls exponentially as the planes move apart.
With 12 planes of 24² and 36² particles, the same program is right to 0.006% and 0.06%.

## The steps

A table that is fixed beforehand must guess the densest halo, and needs a pause when it guesses wrongly. Legs that are planned from the last forces and then recorded need neither, and reverse just as exactly.

The step is 1.5 times what GADGET's criterion allows the worst particle. These runs have the same 64³ particles in 25 Mpc/h and a softening of 10 kpc/h as the design study's. The peers' rows are the study's, from another machine.

| Run | Steps | Haloes of at least 32, 100 and 1,000 particles | Power against the first row, to k = 2 and to 10 h/Mpc | Core-seconds |
|---|---|---|---|---|
| `--step-scale 0.5` | 2,482 | 465, 193, 18 | | 1,119 |
| The default | 1,264 | 467, 195, 20 | 0.04%, 0.3% | 587 |
| The default, with an earlier tolerance | 1,263 | 454, 195, 19 | 0.04%, 1.5% | not timed |
| GADGET-4 | | 461, 193, 18 | not compared | 2,010 |
| PKDGRAV3 | | 460, 190, 18 | not compared | 420 |

Our machine had three to four times as many busy threads as cores. Those two timed runs had a cap of 0.08 on the floor, and late steps have since become about a third slower. The Layzer-Irvine balance stayed within 0.4%.

## What is missing

[A later trial](../trials/boxes-beside-pkdgrav3.md) has the comparison with PKDGRAV3, real generators' files, and today's steps and tolerance.

- **The comparison with a peer at 128³.** Neither Debian nor conda-forge has GADGET-4, SWIFT or PKDGRAV3. So the target of half of PKDGRAV3's time is unmeasured, and it is probably missed: see the times above.
- **Real generators' files.** The tests write files after the layouts of monofonIC's and MUSIC's source, and of GADGET's manual. No halo finder has read a snapshot, though yt has.
- **Pools.** The forces do not go through `ForcePass`, so no test splits them between servers. `docs/internals/boxes.md` at 1309a45c lists what is needed.
- **Speed.** The walk is about nine tenths of a late step, which takes 1.6 times as long as a merger's. The walk subtracts no background, so while the lattice lasts it sums nearly all of a window's 8,000 pairs directly. That makes an early step 4 times a merger's, and 24 times where it needs the precise kernel.
