# The balancer in four stages

The balancer now estimates, partitions, transfers and places replicas. Slices are lent to backups first, and the cuts
adjust around the loans only as far as that pays.

## The problem

An independent review of the first release counted about 14 ordered passes over one mutable draft, which signalled to
each other through flags, and 123 tuned constants in 20 files. Nobody knew which passes still mattered. The balancer had
also never been judged on the working day, where a fault comes every 35 s and servers are up to ten times apart in speed.

**All figures here are from the model** (`tests/support/pool_model.h`), and none from real machines. They are mean steps
over the ideal one, with 500,000 particles a server. The ideal is an equal pool with the same noise and no galaxies, so a
settled pool scores about 1.08. We added the working day to the model, and the time that a backup needs to load a slice.
The model leaves out the time to notice a failure, slow disks and queries. It does not give up a step that a slowed
server holds up, so each slowdown costs two slow steps whatever the balancer does.

## Taking out each pass of the old balancer

80 servers, with four seeds of the working day and two of the other cases. Differences under about 0.01 are noise.

| Without | Working day | The case in which it shows most | Verdict |
|---|---|---|---|
| Nothing | 1.227 | | |
| Resting very slow servers | 1.249 | Start on mixed speeds: 1.50 for 1.37 | Kept |
| Swaps that relieve late servers | 1.250 | A drop to a tenth: 1.27 for 1.23 | Kept, as loans, for any late server |
| Swaps that empty resting servers | 1.230 | Start on mixed speeds: 1.39 for 1.37 | Kept. Leaving needs it too |
| Swaps back to the old owner | 1.240 | Outages: 1.12 for 1.10 | Kept |
| Handing over through an extra backup | 1.236 | Outages: 1.12 for 1.10 | Kept |
| Keeping an absent server's place | 1.227 | Outages: 1.14 for 1.10 | Kept, as the age of a loan |
| Leaving alone the slices that a substitute passed on | 1.250 | | Follows from loans |
| Remembering the last twelve layouts | 1.239 | A failure in a large move: 1.19 for 1.17 | One layout is enough |
| Large moves | 1.267 | Start on mixed speeds: 1.48 for 1.37 | One budget replaces these four |
| Small moves of the cuts ("creeping") | 1.251 | A growing cost: 1.28 for 1.34, so better without | |
| Spreading a large move over steps | 1.218 | Only the worst step | |
| Sending stray bins home | 1.229 | A hot region: 4.1 stretches a server for 2.8 | |
| Discounting errors in the speeds | 1.229 | A third slows down: 1.21 for 1.19 | Kept |
| Dealing out hot regions | 1.227 | A hot region: 2.86 for 1.31 | Kept |
| Predicting them | 1.227 | A hot region: 2.33 for 1.31 | Kept |
| Replacing poor backups | 1.234 | A drop to a tenth: 1.27 for 1.23 | Kept |
| Hesitating for a step before a large move | 1.229 | A drop to a tenth: 1.25 for 1.23 | Follows from the age of a loan |
| Giving up an absent server's place early | 1.228 | None | Removed |
| Smoothing each server's backup duties | 1.220 | None | Removed |
| Following a trend in a speed | 1.224 | None | Removed |
| Sparing the relays | 1.222 | None | Only the leader is spared |
| A separate pass for slices that one lab holds alone | 1.227 | None | Part of replacing backups |
| Merging small slices | 1.218 | None | Done every 48 steps, to bound their number |
| Rating unsteady servers lower | 1.218 | None | Kept: a unit test with one unsteady server in twelve needs it |

## The new design

A loan is a slice that its backup owns for a while. It replaces five flags and the rules between them. The domains are
resized around the loans, or with the old loans ended, by the same code, and the option with the least total time wins.

Seeds that were not used for tuning, eight of the working day at 80 servers and two at 600, and half as many of the rest:

| Case | 80 servers, old | New | 600 servers, old | New |
|---|---|---|---|---|
| The working day | 1.225 | 1.209 | 1.223 | 1.171 |
| The first 140 steps on its mixed speeds | 1.368 | 1.334 | 1.419 | 1.370 |
| 140 steps after a third of the servers fall to half speed | 1.198 | 1.207 | 1.233 | 1.228 |
| 140 steps after one falls to a tenth | 1.229 | 1.202 | 1.192 | 1.187 |
| A fifth of the curve grows three times dearer, and cheap again | 1.288 | 1.219 | 1.227 | 1.218 |
| A moving region at 30 times the gravity | 1.317 | 1.319 | 1.273 | 1.299 |
| A server is away for 15 steps in every 60 | 1.110 | 1.105 | 1.093 | 1.087 |

The steps after a fault, over the mean of the 20 before it and scaled by the lost capacity:

| | Steps 1 to 12 |
|---|---|
| One of 80 falls to a tenth | 7.3 7.1 1.27 1.05 0.97 0.99 0.98 0.99 1.02 1.25 1.03 0.97 |
| A third of 80 fall to half | 1.54 1.43 1.60 1.42 1.21 1.04 1.19 1.13 1.10 1.34 1.08 1.04 |
| A third of 600 fall to half | 1.62 1.58 1.78 2.04 1.59 1.55 1.33 1.89 1.33 1.55 1.09 1.08 |

The tenth step in each row happens to be one in which slices are split and merged. The price of loans is more stretches
of the curve: 1.15 a server on the working day of 80 where there were 1.07, and about 2.3 for 24 steps after a third slow
down. The model charges for their surfaces, but not for their peers.

The code shrank less than we hoped: from 2,758 lines to 2,477 without comments, and from 123 constants to 101
(`tools/count_code.py`, without the model). Most passes turned out to matter in some case. Hot regions, previews, the
scrambled mode and the checks of a plan are a quarter of what is left.

## What 80 real machines showed

One working day of 300 s ran with this balancer, and led to three changes. The tables above were made before them.

- A server at a tenth of full speed joined just after the first plan. It was taken for a typical server, got a full share,
  and its steps were discarded as measurements because particles were moving. Three steps took 7 to 8 s each. A newcomer
  now counts as slow, and a rough first measurement is better than none.
- Three large moves were made in 200 steps, with no gain that we could see. Real steps are
  noisier than the model's were. With such noise (the case `noisy-day`), a horizon of 50 steps scored 1.114 where one of
  100 scored 1.119, and moved 0.15% of the particles a step for 0.25%. The old balancer scored 1.130. The horizon is now 60.
- Building the tree, drifting and kicking took nearly half as long as the forces, not a quarter.

After these changes the model gave, on the same seeds, 1.200 for the working day at 80 servers and 1.173 at 600. The start on
mixed speeds took 1.298 and 1.337. After a third of the servers fell to half speed, 80 were first within 1.15 in step 6, but
600 only in step 12, which misses our target of 10.

## What failed

- **A fixed horizon of 100 steps.** While the cost of a region grew, 600 servers made one large move after another, and
  took 1.41 where a horizon that restarts at 20 after a large move took 1.21.
- **Adjusting the cuts exactly as soon as a server is absent.** It gained nothing on the working day (1.184 for 1.177),
  because the moves out and back cost what they save.
- **Splitting and merging slices whenever one was due.** Each time the whole pool waited for one server.
- **Keeping the cuts inside each domain when a preview forces new ones.** It saved only 4% of the bytes that a `collapse`
  wrote, and was dropped.
- **A flattering comparison.** The model's ideal is measured with the fixed split. For a while the new balancer spared the
  leader in that mode too, which made the ideal longer and the new figures up to 4% too good.
