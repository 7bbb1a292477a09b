# What the fixes to release 0.6 cost together

The local working day makes a fifth fewer steps, and one thread of `evolve` takes 38% longer. About one query in a hundred got no answer, where release 0.6 left one in a thousand. Every fix was kept, and nothing was tuned.

## The method

Release 0.6 (0b7dbf46) and 43b167d3 took turns, three times each and without a warm-up, on a 32-core AMD EPYC virtual machine with AVX2 and no other work. Its host was shared. Each turn ran these as root, with the seeds 61201, 61202 and 61203:

    bench/working_day.py local --seconds 150 --servers 24 --particles 1000000 --wander --seed SEED --evolve-seconds 15
    taskset -c 2 build/bin/driftwell evolve --ic merger:n=2e6,seed=41 --steps 12 --threads 1 --out /dev/null --json

Every run is listed, in the order of the seeds. None failed a check or printed a `MISSING` line. Each checked N and the identity sum in every commit, 17 to 23 digests against `evolve`, and 50 to 56 answers against exports.

## The working day

| | 0b7dbf46 | 43b167d3 | Change of the median |
|---|---|---|---|
| Committed steps an hour | 1,608, 2,136, 1,776 | 1,296, 1,416, 1,488 | -20%. The pairs lost 19, 34 and 16% |
| Bytes written for each particle and step | 9.2, 9.2, 10.1 | 10.5, 10.3, 10.5 | +14% |
| Bytes sent for each particle and step | 12.0, 11.4, 11.8 | 12.5, 13.5, 13.1 | +11% |
| Longest gap between commits, in s | 6.22, 4.98, 5.35 | 6.70, 8.66, 4.07 | +25%, but the ranges overlap |
| Epochs that no fault caused | 0, 1, 0 | 0, 0, 0 | |
| Small queries, median, in ms | 134, 122, 129 | 144, 123, 110 | -5% |
| Their 90th percentile, in ms | 452, 415, 513 | 590, 427, 423 | -6% |
| Their 99th percentile, in s | 2.1, 2.1, 10.2 | 3.4, 2.9, 5.0 | 1.6 times, but the ranges overlap |
| Wide queries, median, in ms | 742, 486, 806 | 985, 1,134, 985 | +33% |
| Their 90th percentile, in s | 2.0, 1.6, 1.9 | 7.9, 7.5, 3.2 | 4 times |
| Their 99th percentile, in s | 4.9, 4.2, 9.5 | Never answered, 25.9, 17.5 | 5 times |
| Queries sent | 2,840, 2,851, 2,807 | 2,564, 2,707, 2,789 | |
| Queries never answered | 4, 0, 4 | 57, 12, 9 | From 0.09% to 0.97% of all |
| Wide ones among those | 2, 0, 3 | 36, 0, 7 | |
| Lag of `latest`, 99th percentile, in s | 14.0, 13.9, 13.9 | 14.2, 13.8, 13.6 | |
| The day's first step | 39, 49, 46 | 58, 63, 76 | |

Every small query was answered. In an earlier measurement with the same seeds, 0b7dbf46 made 1,920, 1,704 and 1,776 steps an hour, which has the same median.

## One thread of `evolve`

| | 0b7dbf46 | 43b167d3 | Change of the median |
|---|---|---|---|
| Median of the 12 steps, in s | 0.778, 0.775, 0.743 | 1.055, 1.068, 1.123 | +38%. The pairs took 36, 38 and 51% longer |
| Fastest step, in s | 0.752, 0.741, 0.722 | 1.045, 1.046, 1.081 | +41% |
| Slowest step, in s | 0.847, 1.070, 0.817 | 1.147, 1.135, 1.201 | +35% |

## What is not known

- **The cause of the slower step was not measured.** The likeliest is [physics version 11](../bugs/closed/thin-discs-missed-the-accuracy.md), whose forces are more accurate. But its own entry found only 8% for this input, in one trial on a very busy machine. Timing the new program with `--physics-version 10` would tell.
- **Nor was the cause of the slower wide queries.** The new code's days also began at later steps of the merger, so the two commits did not work on quite the same state.
- **Later commits were not timed,** since the comparison takes about 46 minutes. Nor were AVX-512 and real machines.
