# One gRPC stream for each pair of servers, with our own lanes and beats

gRPC carries the bytes and does TLS; priorities, liveness and redialling are ours, since its own are too slow or too blunt.

## The problem

A one-core server trades tens of megabytes a step with some 50 peers, while heartbeats must pass within milliseconds. The
design study measured gRPC at 0.85 ms of CPU a MB and 44 µs a call, against 0.2 ms and 6 µs for plain TCP, and chose it
for TLS and schemas, provided that messages are batched. Recovery has a budget of 2 s, so a healed link must be in use
again in a fraction of that.

## The shape

Weighed on paper:

| Option | Against |
|---|---|
| A call for each packet | Headers and allocations for each; a slice of 100 MB is one message, with nothing passing it |
| A stream for each lane | gRPC has no priorities between streams |
| A connection for each lane | Five times the handshakes, and first contact is the dear part |
| **One stream, in frames of 256 KiB that we fill by lane** | An urgent packet still waits behind what is in the socket's buffer |

Small packets share a frame, large bodies are lent to gRPC without a copy, and one thread does all of the work, so that
a compute thread at low priority never holds a lock that a heartbeat needs.

gRPC's keepalive was not used. It kills a connection whose ping is late, even if the ping only waits behind our own data,
and what was in flight is lost. Instead each side beats once a second. After 2 s of silence a second link is dialled,
and the first is kept, in case the peer was only slow. Two diallers run: one that allows 10 s, for slow first contact,
and one that starts over every 0.6 s, because TCP's own retries back off for as long as the partition has lasted.

## Measured

On a shared 32-core AMD EPYC virtual machine, over loopback, with `network_bench 24 30`: 24 processes, each sending 30 MB
a round, split among the others. CPU is for sending and receiving together.

| | Plain | TLS |
|---|---|---|
| CPU a MB | 1.1 ms | 2.6 ms |
| CPU a small packet | 86 µs | 121 µs |
| CPU for first contact with a peer | 0.8 ms | 9.6 ms |
| Memory once connected | 20 MB | 24 MB |

With all traffic between three servers dropped for 1.5, 3.5, 7, 14 and 27 s, the pool had committed two more steps 0.6,
1.5, 0.5, 0.5 and 1.3 s after it was let through again, election included. 200 servers that started at once were all
enrolled after 3.1 s.

## Surprises

- gRPC 1.51 sizes its thread pools by the machine's cores, with no setting. A server had 60 threads here, which would be
  60,000 for 1,000 servers on one machine. Defining `gpr_cpu_num_cores` ourselves left 13.
- Debian's Abseil has deadlock detection on, which showed in the profile under every lock. We turn it off.
- The first figures were half as high again. That was the benchmark: its loop was spinning.
- After a roll call the leader has a link to every server, and at one beat a second 600 of them would take about 7% of
  its core (from the cost of a small packet). So a link with no packets for 10 s beats only every 10 s.
- First contact with TLS costs twelve times as much as without, so a channel is kept and left to retry by itself, and is
  not made anew for each attempt.
