# An asynchronous HTTP server, with limits for each token

## The problem

An independent audit attacked the first release with one read-only token.

- 123 clients asked for pictures of 2048 by 2048 pixels and did not read them. A server with `--memory 1GiB` grew from
  57 MB to 4,228 MB in 29 s, because an answer stopped counting against anything once it had been computed.
- 512 long polls on each seed used up every connection. The operator's `status` failed, and so did `revoke token`.

The server also had a thread for each connection, drove `poll` and TLS by hand, and could not tell a handler that its
client had gone. So the pool went on computing answers for researchers who had given up.

## What we built

One thread serves all connections with Boost.Beast's own streams. A handler either blocks, on a thread that it has only
while it runs, or answers later through a callback. A body is a buffer, or a source that is asked for one piece at a time.
The command line's client is now libcurl.

The limits count **requests in progress and buffered bytes**, and not connections:

- A connection has no owner until its header has been read, so a limit on connections cannot spare the operator. Connections
  without an authenticated request are bounded on their own, and the oldest is cut to make room.
- A request counts until its handler has ended, even if the client has gone. Otherwise a client could start any number of
  handlers by closing each connection at once.
- Operators are left out of the limit that researchers share. A reserve of fixed size would not do for bytes, since one
  answer may be of any size.
- The size of an answer is known only once it has been computed, so one that is over the limit is thrown away. That wastes
  its CPU time, which is charged to the same token.
- `TCP_NOTSENT_LOWAT` keeps the kernel from queueing up to 4 MiB more for each slow client.

In `tests/cluster/test_token_limits.py`, 40 unread pictures take the first release to 1,493 MB. Now those
beyond the token's share are refused.

## What it costs

The server's CPU time for one request over loopback, in microseconds. Each range is of three runs, with the builds in
turn on a busy machine. All of these use blocking handlers.

| | A thread for each connection | A new thread for each request | **Threads that are used again** |
|---|---|---|---|
| A small answer, on a connection that stays open | 46 to 72 | 258 to 280 | 98 to 116 |
| The same on a new connection | 228 to 276 | 304 to 338 | 138 to 182 |
| A picture of 8 MB from the cache, as a blocking stream | 2,650 to 3,650 | 4,500 to 5,300 | 3,400 to 4,650 |

We had guessed that starting a thread was too cheap to matter, and it was four fifths of a small request. A blocking stream
still costs one more copy than before, which a shared body avoids.
