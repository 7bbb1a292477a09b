# Choosing a run

People choose a run by its name, and programs by its ID. A command that names no run means the one that its user is thinking of,
which is not always the one that queries mean.

## The problem

In version 0.1 a pool had one run, and an answer named only its step. After `submit --replace`, a script that had pinned step 20 got
step 20 of another simulation, with the same header. With many runs in a pool the same thing could happen at every submission.

## Names and IDs

A name is not enough, because `submit --replace --name merger` gives the old name to a new run. So every answer has both
`Driftwell-Run` and `Driftwell-Run-Id`, and a path takes either. The Python package, the page, `driftwell run` and the links to snapshot
files all use the ID. The operator's commands look the name up once and send the ID, so a request that is repeated after a lost
reply cannot delete the run that has taken the name meanwhile.

The run is chosen once for each request, in `query/run_routes.cpp`. Choosing it wherever it was needed would have let the default run change
between an answer's body and its header.

## What `stop` means

Queries default to the last submitted run that has committed a step. Suppose that run A is paused, B is submitted and finishes, and A is
resumed. The default run is B, and the pool is working on A.

| Rule for `pause` and `stop` without `--run` | Against |
|---|---|
| The default run, as for queries | It would stop B, which has ended, while A goes on. |
| Refuse if there are several runs | Scripts written for one run would fail as soon as the pool has an old one. |
| Every run | It would empty a queue that others have filled. |
| **The run at work** | A second `stop` hits the next run in the queue, so the command prints which run it stopped. |

`resume` means the paused run, so that it undoes `pause` even though another run has started since. It asks when several are paused.

## What went wrong on the way

- A branch's first commit has no energies, since no step led to it. Its history therefore had a hole, which emptied the page's charts. The
  history now takes that step from the parent.
- A branch and its parent both write a snapshot of the step at which they part, split into different files. Listing both by file name would
  have mixed two sets of files. Exactly one run now owns each step's snapshot.
- `steps.jsonl` guards against servers' folders that have gone back in time. Compared with a younger branch, it reported a loss that had
  not happened. Each run now has a log of its own.
