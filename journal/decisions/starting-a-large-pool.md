# Starting a large pool

Hundreds of servers that start one by one used to drown each other in handshakes; now few stand, and they grow patient.

## The problem

The simulator gives connections no cost, so this showed only with real processes. With 300 of them on about 4 cores of a
shared 32-core AMD EPYC virtual machine, there was no leader after 50 s, and 97 servers had stood as candidates. A
candidate goes around a silent relay by calling its branches, so one without a majority calls everybody. The handshakes
made living relays late, which caused more calls. Until there was a leader, the patience was that of a small pool.

## What was tried

Each row adds to the one before. The share of the machine varied from run to run, and each was run once.

| Change | Servers | Candidates | Leader after |
|---|---|---|---|
| None | 300 | 97 | none in 50 s |
| Patience by pool size from the start; ten quick candidates, the rest a patience apart; hellos to 16 servers only | 300 | 34 | none in 80 s |
| Late answers double the patience; those far back defer to any candidate | 200 | 13 | none in 80 s |
| Those far back ask strangers rarely, in place of the circle of 16 | 200 | 11 | 42 s |
| No second, hasty call to a server that is late with a handshake | 200 | 11 | about 10 s |

Two guesses were wrong. TLS was not the cause: with the first change and no TLS, 300 servers had no leader in 50 s either.
And a fixed circle of 16 servers to ask still costs 16 connections a server, so it was dropped before it was committed.

## What remains

A server whose parent had gone greeted the leader directly, and a leader with a few per cent of a core could lose its
roll call to those handshakes. [Later](recovering-a-large-pool.md), sponsors and polls along rows replaced both that and
the calls to everybody. The 200 processes above have not been run again since.
