# Coding each kick against the last one

A kick is stored as its difference from the particle's last kick, and the last kicks are part of a slice's stored state.
That is lossless, changes no digest, and takes a kick from 6 bytes to 2.6 in a run of 16 million particles.

## The problem

On 600 machines a particle-step sent 10.3 bytes and wrote 14.5, which is 2.3 TB a day on each lab's disk. The plain kicks
were 6 of those sent and 12 of those written. A byte a particle cost about 24 ms of a step.

## The prediction

A design study took real kicks from `merger`, and at full size from 24 zooms of the model of 1.2 billion particles.
Bytes a particle, with an ideal code for the width of the three differences:

| Prediction | 2e6 particles | 1.6e7 | 1.2e9 |
|---|---|---|---|
| The particle's last kick | 3.09 | 2.72 | 2.12 |
| A line through its last two | 2.91 | 2.58 | 2.02 |
| Its neighbour along the curve | 3.85 | 3.47 | 2.72 |

We chose the last kick. A second one would gain 5%, and would have to be stored in every base too.

## The code

The study tried bit planes, which took 2.70 bytes at full size, and a Huffman code for each particle's width, which took
1.99. We rank the widths of a chunk by how often they occur, and write the rank in unary. That needs no tables, is easy to
check for bounds, and NumPy can read it, so the fault harness keeps its independent reader.

| `merger`, from step 1 to 2 | This code | An ideal code for the widths |
|---|---|---|
| 2e6 particles | 3.027 bytes | 3.009 |
| 1.6e7 | 2.627 | 2.613 |

Encoding takes 3.6 ns a particle and decoding 2 to 3 ns, in CPU time on one core of a busy machine. A backup never decodes
unless it loads the slice. The 32-bit kicks of high-accuracy runs stay plain, because their low bits are noise.

## What a change is coded against

A holder may turn any step into a base: when it compacts a log, when a step is published for queries, or when it gets a
copy. It then deletes the changes before that step, and the next change must still be readable.

- **Code the first change after a base against nothing.** This was the study's plan. It fails, because the owner does not
  know which steps the holders will turn into bases.
- **Keep the changes before a base, for their kicks.** That would undo what compaction is for.
- **Rewrite the next change when making a base.** It writes as many bytes as the next option and frees them sooner. But the
  next change may not have come yet, and two records would have to replace two others safely through a crash.
- **Store the last kicks in every base.** This was chosen. A base grows from about 27 to 33 bytes a particle. In return,
  a change depends only on the slice's state, so rewinds, takeovers and new backups need no rules of their own.

A change also says whether it needs the last kicks, so a missing one is reported as such and never misread.

## A base every 96 steps

A base every 48 steps would be 0.69 bytes a particle-step, beside 3.1 for the changes. Every 96 steps halves that, and the
log takes as much room as 48 plain changes did. The price is that a backup replays twice as many changes when it takes a
slice over, at about 5.5 ns a particle each where it was 3: 0.13 s at worst for a slice of 250,000, where it was 0.04 s.

## On a pool

Eight servers on two shared cores, with `merger`, TLS and the adaptive balancer. One run each, in bytes a particle-step:

| | Sent | Written |
|---|---|---|
| The first release, 16 million particles (on eight machines) | 9.6 | 13.8 |
| 16 million, steps 5 to 34, which include no periodic base | 5.79 | 6.29 |
| That, and 33 bytes every 96 steps for the bases (calculated) | 6.1 | 7.0 |
| 4 million, steps 12 to 107, with the bases | 8.4 | 7.9 |

The smaller run sends more because its remote cells are 3.7 bytes a particle, against 2.2.

A run of 24 or more substeps always stores whole slices, so it codes no kicks and its bases hold none. At 50 substeps, 400,000
particles on four servers wrote 0.95 bytes a particle for each leapfrog step.

To check that the simulator guards the rule about bases, we planted a bug in which compaction drops the last kicks
(`compaction-drops-last-kicks`). It failed 54 of the first 400 seeds.
