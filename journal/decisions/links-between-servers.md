# One TLS connection for each pair of servers, with our own lanes and beats

Asio carries the bytes and OpenSSL encrypts them. gRPC did both at first, and took half as much CPU again.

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

Small packets share a frame, large bodies are sent without a copy, and one thread does all of the work, so that
a compute thread at low priority never holds a lock that a heartbeat needs.

A keepalive that kills a connection whose ping is late will not do: the ping may only wait behind our own data, and what
was in flight is lost. Instead each side beats once a second. After 2 s of silence a second link is dialled,
and the first is kept, in case the peer was only slow. Two diallers run: one that allows 10 s, for slow first contact,
and one that starts over every 0.6 s, because TCP's own retries back off for as long as the partition has lasted.

## From gRPC to plain sockets

By then all that gRPC did for us was to move frames and to run TLS, and [TLS cost too much](../trials/cost-of-tls-and-audits.md).
It had no setting for the cipher, told failures apart only in words, and took in a whole message before it checked the
size. `be0a056` is the last commit with it, and it is still used to call etcd. What replaced it is about as long.

- TLS is a filter between a frame and the socket, so 256 KiB take one system call. Asio's own TLS stream would make one
  for each record of 16 KiB, and was not built.
- Each process times both ciphers once, and offers the faster first. On this CPU OpenSSL 3.0 runs ChaCha20-Poly1305 at
  3.6 GB/s, AES-128-GCM at 2.4 and AES-256-GCM, which gRPC chose, at 2.2.
- The certificates that the handshake has verified are used as they are. They had been printed, parsed and verified again.
- The greeting carries a wire version. Builds with different formats used to misread each other.

With `network_bench 24 30` as below, once each, while the machine was busy:

| | gRPC | gRPC with TLS | Sockets | Sockets with TLS |
|---|---|---|---|---|
| CPU a MB | 1.41 ms | 3.05 ms | 1.06 ms | 2.02 ms |
| CPU a small packet | 82 µs | 109 µs | 34 µs | 57 µs |
| CPU for first contact with a peer | 1.2 ms | 9.4 ms | 0.2 ms | 5.2 ms |
| Memory once connected | 22 MB | 28 MB | 13 MB | 14 MB |

With the partitions described below, two more steps came 1.3, 1.8, 0.7, 1.4 and 0.8 s after each had healed.

## First measured, with gRPC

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
- First contact with TLS costs twelve times as much as without, so a call that the peer has taken is not
  started over.
