# Checking hedges, sorted steps and runs side by side

This is an independent check of what version 0.6.0 added last, by someone who wrote none of it. It follows [the earlier checks](checking-the-promises-again.md).
All pools were processes on two to four cores of a busy machine, so it says nothing about speed or about the bound on gaps.

## What is promised

| Feature | The promise, from the five promises, the guides and the changelog | Checked by |
|---|---|---|
| Hot slices | They change no bit, never count as a copy, and serve only a version that the store holds | All digests against `evolve`, and the disks after a power cut, less any one machine |
| Hedged walks | They change no bit, and a helper that dies holds up no step for good | `slow_holders.py`. The other campaigns hedge at random |
| Hedged queries and partial answers | An answer has each slice once, and all from the step that it names | `slow_holders.py` |
| Sorted steps in memory | They are only a cache. A named step stays for 30 s through restarts, with any `--sorted-steps` | `slow_holders.py`, with little memory |
| `submit --share` | The run advances at once, and all five promises hold for it | `side_by_side.py` |
| Replays beside the run | They give the original bits, outlast faults, and do not stop the run | `side_by_side.py` |
| Copies of snapshots | Snapshots stay whole while a lab is away, and are written again if every copy of a file is lost | `slow_holders.py`, and a trial by hand |
| `export` | It goes on through another server | A trial by hand |
| Energy and the sky | They are right, and have the same bits from every server | `full_campaign.py --extra` and `slow_holders.py` |

Two campaigns in `tests/faults` are new, since the old ones seldom reach these cases. `side_by_side.py` lets each fault strike while two runs and a replay advance.
`slow_holders.py` has 550,000 particles on five servers, so that steps are sorted and real hedges occur. It slows servers to as little as 5%, and pauses them for under a second.
