# Hedged walks

**They were deleted in release 0.8.** 10af23ea is the last commit that has them, and release 0.7 (a412eb5d) has the same. Three trials on 80 machines changed a step by −0.02 ± 0.05 s, −0.03 ± 0.04 s and 0.00 ± 0.06 s,
for about 1,200 lines, and they gave a member one more way to inject false kicks. No bit and no stored format changed with the deletion.

Two parts stay, because a takeover within an epoch would need them: the hot slices, and the *outside walk* of `gravity/force_pass.h`, with which one server computes another's range from the trees that all others have kept.
It still needs a brief from the range's owner, and it refuses a range that needs direct sums. A takeover must lift both limits, since its owner is gone.

**The problem.** Every server waits for the slowest in every step. On the working day of 80 one-core machines, that cost 1.71 ideal steps of 7.2 ([the parts of the day](../trials/parts-of-the-day.md)).
The slowest server was the same as in the step before only one time in seven, so no balancer can remove this loss.

**What we built** is in `docs/internals/step.md` of that commit. It rests on [hot slices](hot-slices.md). A *guest*, in this entry, is the helper's copy of a slice, and not a lent server. A prototype had made steps 27 to 30% shorter on six local servers, of which one ran at 0.4 of its speed.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Who answers for a helper's kicks? | The owner, which walks one secret bucket of the slice as well, and compares | Audits alone catch bad hardware late, and `watch-forces` names owners. A lying helper could have had honest owners named |
| How does a guest ask for cells? | By messages of its own, which each pass answers apart from its peers' | The prototype gave a guest a random server ID. A bad request then ended the epoch |
| Which edge buckets does the owner describe? | All that reach across a cut | The prototype left out those with no foreign particles. But the guest cannot know that its key runs there form one bucket |
| Must the backup have synced the step before? | No. The guest checks the slice against the record's digest, and its buckets against the owner's | A late owner sends that record only as its walk begins, and a slow disk would delay the help |
| Whom is an owner compared with? | The median of its backups, by their last offers if the new ones have not come | The quickest offer first. Judged by those alone, ordinary servers asked for help: 2,289 requests in place of 1,829 |
| What does the balancer hear? | The owner's busy time, plus what the helped slices would have taken at its own pace. Work for guests is left out | Helpers would otherwise hide a slow server for good, and look slow themselves |
| Substeps | Only a step's first is hedged | A backup gets a slice's changes only when the whole step ends |

## In virtual time

`driftwell_day --servers 40 --wander --healthy 60`, after 25 s in which the pool settled. We raised each server's slowness to the power of 1.5, and all CPU times by 1.8, to come near the real machines.
Each row is one run of about 60 steps with the same speeds, so differences of 0.02 s mean nothing. The rules are those of 37ff103f.

| | Mean step, s | Requests | Slices delivered |
|---|---|---|---|
| No hedging | 1.11 | 0 | 0 |
| Offers only once the backup's own walk is over | 1.09 | 135 | 106 |
| Offers after 0.35 of it | 0.98 | 918 | 668 |
| Offers after 0.2 of it, and an owner is late by 0.25 of a step | 1.00 | 1,195 | 848 |
| Offers after 0.1 of it | 0.98 | 2,005 | 1,298 |
| Late by 0.1 of a step | 1.00 | 1,763 | 1,063 |
| Late by 0.4 of a step | 0.98 | 787 | 637 |
| The fourth row's rules, if speeds do not wander but each job's time still varies by 15% | 0.86 | 139 | 84 |

**Idle backups come too late.** An earlier model had found them nearly as good as early offers. But with round trips of 30 ms, a guest needs about half as long as a whole walk.
With early offers, hedging removes about half of what the wandering costs. We take most of the rest to be the late server's kick and tree.

A guest's follow-up requests cannot hide behind other work. `bytes_bench --ic merger:n=40e6 --servers 27` counted them, for guests that ask as if their tolerance were lower than predicted:

| Share of the tolerance | 1 | 0.6 | **0.4** | 0.25 | 0.12 |
|---|---|---|---|---|---|
| Rounds of requests | 1.93 | 1.63 | 1.44 | 1.33 | 1.07 |
| Cells, MB | 1.34 | 1.48 | 1.61 | 1.79 | 2.12 |

In virtual time the two ends of that table gave 1.00 and 0.98 s. We took the middle, since on real machines both bytes and rounds cost more than in the model.

## On 80 real machines, the first rules were too eager

This is one working day of 6f0f7aca, with mixed speeds.

| For each step | Before the researchers | With researchers and faults |
|---|---|---|
| Requests, and results used | 109, 49 | 138, 61 |
| The mean server's own walk, and its time for hedging | 0.75 s, 0.17 s | 1.06 s, 0.30 s |
| Share of all bytes | 14% | 12% |
| Steps whose last server had spent over a third as long on hedging as on its own walk | 27 of 52 | 34 of 90 |

The median step was no shorter than eb82e7a's. **Switched on and off within one run without researchers, hedging lost 5%:** 2.34 s in 40 steps, against 2.23 s in 36, and a third more bytes.
A megabyte costs those machines about 12 ms. The same split of the day, in which hedging was always on, also differed by 5%. So it is surer that nothing was gained than that something was lost. A used result cost the pool about 0.3 s, which is over twice what it spared its owner. The rules had let a helper become as late as the owner,
and a half-speed server that took a fast server's large slice often ended last. Hedging's time was also missing from `slowest_busy_s`, so that day's parts show it as hops.

So an owner must now be late by three quarters of a step, a helper takes on at most 0.4 of that lateness, and it gives its guest up if it slows. A guest's assumed cost rose by a fifth.
**Switched on and off on 80 real machines, these rules changed a calm step of 2.10 s by −0.02 ± 0.05 s, and by −0.03 ± 0.04 s in a second trial.** They cost the mean server 0.06 s and 0.7 MB. We keep them for the days with bursts of queries,
on which they have been timed only in virtual time. That was once for each cell, and with a newer balancer than above. That model had favoured the first rules too, so it is too hopeful.

| 40 servers | Without hedging, s | With it, s | Requests, and slices delivered |
|---|---|---|---|
| Speeds do not wander | | 0.85 | 26, 24 |
| They wander as above | 1.05 | 1.05 | 101, 95 |
| The same, if half a step counts as late | 1.05 | 1.02 | 306, 268 |
| Slowness to the power of 2.2, and bursts of queries | 1.40 | 1.28 | 396, 358 |

[A later day with queries](../trials/who-is-last.md) showed no gain either, and says why.

## Faults

Scrambled runs hedge at random. The simulator crashes or pauses a helper just after it has taken a slice in, and lets helpers compute wrongly.
The fault harness does the same to real processes under query load, with `campaign.py helpers --audit-share 0`. There a helper stops itself in the middle of its walk, so that the fault cannot miss it.

## Not built

- **Hedging the tree.** A backup would need the slice's migrants, and the owner's neighbours its borders.
- **Splitting the kick into short jobs.** On those machines the last server of a step waited 0.15 to 0.34 s for cells, partly from peers that were in a long job. That is the next thing to try.
- **Not sending the helper its own kicks again** in the step's record. It would save a fifth of a hedged walk's bytes, but a cache would then take part in making a step durable.
- **Asking for cells before the guest's tree is built.** It would save about a tenth of a guest's time.

`bench/hedging.py` runs real processes with one slow server. Our machine was too busy for its times to mean anything.
