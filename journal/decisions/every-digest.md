# Every step's digest

Each server keeps 24 bytes for every step in a plain file, outside the commit protocol.

## The problem

The replicated history keeps the last 4,096 commits and about 1,000 older ones, because every server holds it in memory and a newcomer
must fetch it before it can vote. But a replayed step must be checked, and a published run may be checked anywhere. At a step a second, three
weeks are 1.8 million steps.

## Options

None but the last was built. The sizes are for two million steps.

| Option | Cost | Against |
|---|---|---|
| Keep every digest in the replicated history | 32 MB a run in each server's memory, in each rewrite of its metadata log, and in each catch-up | A returning server would wait for it before it votes. |
| Keep the thinned history, and replay on to the next recorded step | Up to 2,048 more steps for each replay | A record could not list a chosen step. |
| Store digests like slices, with holds and repair | Three copies | A new kind of data in the store, and in repair. |
| **A file on every server, filled from the commits that it sees** | 48 MB a run on each disk | A server that was away has gaps. |

A committed step's digest never changes, so the copies need no agreement. Each entry has a checksum over its run, its step and its digest, and
lies at a fixed offset. A torn write, a hole and a missing file therefore all read as "unknown", and nothing needs a sync: after a power loss the
durable history still has the last 4,096 steps. A server fills a gap from three others chosen at random, 16,384 steps at a time. A client's request
that meets a gap asks those, and then everyone.

`test_every_digest_outlasts_the_history_and_the_disks` runs 6,500 steps, deletes each server's file in turn, and then replays a step that the history has dropped.

## What is left

The file is not repaired again once a server has checked it, until that server restarts. A damaged entry is still answered, from another server.
