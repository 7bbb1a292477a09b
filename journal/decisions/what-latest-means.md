# What `latest` means

One step stays the latest for a few seconds, by a lease that a majority grants, and the next is rebuilt just ahead.

## The problem

A step is stored as a log of kicks, so a slice must be rebuilt before it can be searched. Doing that for every step would
take several percent of every server, so `latest` should lag. Yet it must never go backward for a client, who may turn to
another server at any time. Servers hear of a commit at different moments, the leader may die, and a server that is cut off
must stop offering it.

## Options

- **Each server's own newest step, rounded down.** No messages, but two servers disagree for as long as a commit takes to
  reach both. Rejected on paper.
- **Ask the leader at every query.** A round trip each time, nothing while there is no leader, and a deposed leader goes on
  answering until it notices. Rejected on paper.
- **A lease from a majority** (built). The top reachable server of the relay tree proposes its newest step. A server
  accepts no earlier step than it has before, and no other while a lease runs. Any two majorities meet, so the value only
  rises, whoever proposes. The vote rides on the census that finds the slices, so it costs no round of its own. The
  remaining time is handed down the tree, and until it ends a server answers with no message at all.

The lease is 3 µs for each particle that a server holds, and at most 6 s. Under 100,000 particles a server it is zero, so a
small run always shows its newest step. It shrinks as the last step nears, and a server that sees the run stop waits the
lease out, so a stopped run's `latest` is its last step.

## Looking ahead

At first the slices were rebuilt by the first query after each switch (up to commit 119f475). With 8 servers of 2M
particles on a shared 32-core AMD EPYC virtual machine, under heavy other load, the median small query took 31 ms, but the
first of each new step took 108 to 375 ms, and the eight slowest small queries of the run all came within 0.7 s of a switch.
On 64 one-core machines, the 99th percentile was 773 ms for ID lists, which touch every slice.

Now the proposer picks the next step 1.2 s early, and holders roll forward a copy of the slices that are in demand. In the
same local set-up the first query of a step then took 22 to 190 ms (median 78), while the load on the machine had risen and
the median of all was 43 ms. The price is 1.2 s more lag, and a second copy in memory: a server's peak went from 0.75 GB to
1.08 GB. If its memory allowance has no room, it does without.

## Staying askable

A named step must last 30 s more, and the store keeps one for 45 s after the next. So a server answers at once if it has
heard, within the last 10 s, that no later step existed. Otherwise it first pins the step for a minute.

## Limits

The lease assumes that clocks run at about the same rate, though not that they agree. A restarted server forgets its vote.
That could matter only if it were the one server that two majorities share, and the proposer's own newest step were older
than the last latest.
