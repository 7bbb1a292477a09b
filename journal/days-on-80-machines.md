# Days on 80 machines against version 0.5.0

## The question

A local day of eb82e7a takes about twice the ideal step, even with wandering speeds, and [showed no gain](days-against-0-5.md) from our first changes. On 80 real machines it took 7.2.
One machine of 32 cores cannot show the rest: bytes that cost a core's time, relays (which begin above 32 servers), disks of 8 GiB that fill in the ninth minute, and the slowest of 80.
So: **on the same 80 machines, how many more steps does the new code commit than eb82e7a, and which part of the day is now the largest?**
