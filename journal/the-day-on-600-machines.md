# The working day on 600 machines

## The question

[On 80 machines](days-on-80-machines.md) the day now takes 4.1 ideal steps, with no false epoch and no collapse. On 600, 488c0e0 took 7.4, and no later code has run.
The simulator shows nothing large that grows with the pool. But it has no researchers at that size, and it missed most of what 80 real machines showed.
A wide query calls every server, the leader keeps the inventory of all disks, and each step waits for the slowest of 600.
So: **what does the day cost with 1.2 billion particles, and which part is then the largest?** No smaller pool answers that.

**This day has not been run yet.**
