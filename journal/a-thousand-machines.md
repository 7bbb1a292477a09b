# A thousand machines

## The question

No pool has held more than 2 billion particles. One machine cannot hold 2^32 of them, and the simulator computes no forces at that size.
[The day on 600](the-day-on-600-machines.md) found a cost that appears only with a billion particles.
So: **can 1,000 servers advance 4.4 billion particles through a failure, with right forces and answers, and how does the step grow from 600 servers to 1,000?**
