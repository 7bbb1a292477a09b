# Rows and doors

Light traffic goes through a few warm links, so that a server's peers are bounded whatever the particles do.

## The problem

The first run on 600 machines had a median step of 4.5 s, though its untroubled steps took 1.5 s
([broken-links.md](broken-links.md)). We had blamed the servers with over 260 peers. Read again, the record shows waits of 5
to 15 s in steps where nobody had more than 140. Those steps had *new* peers. On a large network a first contact can take
seconds, and among 600 servers somebody meets a stranger in every step. So there are two things to bound: how many peers a
server has, and how long a step waits for one that it lacks.

## Options

| Way | Verdict |
|---|---|
| Publish finer cells, so that fewer servers must ask | Built before ([top-of-the-tree.md](top-of-the-tree.md)). It helps the mean, but bounds nothing: the busiest of 1,000 simulated servers still had 401 peers |
| Make peers a cost in the balancer | Not built. A sparse region draws a crowd whoever owns it, and strangers still turn up |
| Send light traffic through the relay tree | Not built. Twenty crowded servers would put some 10,000 packets a step through the leader |
| Go round a link once it has proved silent | Built before, and kept as the last resort. Each case costs seconds first |
| Rows and doors | Chosen |

## How it works

The members stand in rows of about the square root of their number, which are labs where the sizes allow. A server keeps a
link warm to each of its row, and to one server, its *door*, in every other row. A packet for anyone else goes to the door
of that server's row, which passes it on inside its lab. So it crosses between labs once, as it would have anyway.

A link is used only after a hail on it has been answered. Until then its traffic takes a door. First contacts thus happen in
the background, one at a time, and no step waits for them. The 24 peers that a server sends the most get links of their own.

The door comes first and the row second, and not the other way round, since the sender then knows that the long leg is warm,
and may choose any warm server in that row. When a door dies, a stand-in is warm already.

Only servers of the present plan pass packets on. If one of them fails the epoch ends anyway, so routes need no failure
detector of their own.

## Measured

One-core virtual machines with 2M particles each. The first two rows have the same balancer.

| | Machines | Most peers in a step | Epochs lost | Longest gap |
|---|---|---|---|---|
| Before (6db61dc) | 260 | 247 | 5 in 27 steps | not recorded |
| Rows and doors (c73bb46) | 270 | 64 | 0 in 29 steps, and 0 in 40 with a fixed split | 2.2 s |
| And [domains kept whole](balancing-large-pools.md) (c336d79) | 268 | 52 | 1 in 60 steps | 4.5 s |

In the last row 2% of all bytes were passed on by a door. The lost epoch was a server that had just become a neighbour in the
relay tree, and was suspected for the time in which nobody had listened for it.

## What went wrong

- A server with too many links was at first to *decline* a hail. Its unit test showed 299 contacts, since a declined call is a
  first contact all the same. Now the sender asks through the door, and the receiver calls if it has room.
- When a lab came back, the first of its servers to return was everyone's door, and met 599 peers.
- A pool of up to 64 keeps no routes. There every server may as well talk to every other.

## Detours that never ended

On 80 real machines, one run was a fifth slower than the one after it, and we first suspected the change that it was testing. Its records
showed a third of all bytes being passed on by other servers, from step 2 until the first failure, and none after it. Two earlier runs had 6 to 9%,
which we had taken for the work of the doors.

The first step is heavy, and makes some links seem broken, so their traffic takes a [detour](broken-links.md). A packet that comes by a
detour sends the answers back that way, and a direct answer to a ping ends it. But each ping went both ways, and the answer by the detour came
second, and set it up again. Only a new epoch cleared them, so every test with faults looked sound.

A server now pings a detoured peer directly until it answers, and then ignores that peer's detours for as long as it would take to find the link
broken again. In the next run under 1% of the bytes were passed on, from step 2. The drill checks that a healed link is direct again.
