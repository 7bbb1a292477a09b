# A run whose time step is too coarse pauses, or is marked for good

## The problem

With its defaults, `collapse:n=2e4` had a step of 43 times the advised one, and its energy went from -1.29e7 to +3.26e9. A founded pool said nothing, because
only the printer of `run` and `evolve` made the check. The alert about inexact forces looked only at the newest step, and the record had neither.

## Every model, run to its end

These are `driftwell evolve --ic MODEL --until END --json` with the defaults of release 0.5. The ratio is the step over the least advised one.

| Model | End | Worst ratio | Change of the energy at the end |
|---|---|---|---|
| `plummer`, n = 100, 2,000 and 20,000 | 10 | 4.0, 3.5, 3.1 | 50%, 28%, 9.4% |
| `galaxy`, n = 1,000 and 10,000 | 10 | 0.96, 0.91 | 1e-5, 7e-5 |
| `galaxy:n=3000,black_hole_mass=4e-4` | 10 | 0.98 | 2e-5 |
| `encounter`, n = 1,000 and 10,000 | 10 | 0.93, 1.17 | 3e-6, 5e-6 |
| `examples/encounter.toml`, n = 1,000 and 10,000 | 5 | 0.65, 1.15 | 2e-6, 2e-5 |
| `merger:n=1e4` | 5 | 4.5 | 4.2% |

We had expected only `collapse` to be wrong. But `plummer` heated itself at three times the advised step, where no warning comes. So the limit of four marks a run
that has surely gone wrong, and does not vouch for one below it. `plummer` now has the advised step. `merger` is the benchmark, and keeps its own.

A cold collapse halts at about 0.85 radius / n^(1/3), with the default softening. That fitted n = 200, 2,000 and 20,000 to within a fifth.

| `collapse` | Worst ratio | Greatest error of the energy | At the end |
|---|---|---|---|
| n = 2,000 | 1.9, 0.97, 0.48 | 15%, 3.8%, 0.9% | 2e-3, 6e-4, 3e-5 |
| n = 20,000 | 2.0, 1.0 | 35%, 8.4% | 7e-3, 8e-4 |

The error in the bounce passes, but it grows with n, so the default is half of the advised step. That costs about 190 times the steps at 100,000 particles.
`--physics-version` promises an older program's bits, so 9 or lower also gives the old defaults. The simulator keeps them too, since it wants many particles to change slice.

## The pause and the marks

- **Who chose the step is part of the physics,** though no step depends on it. So it is signed with the submission, and follows branches and snapshots with no code of its own.
  As a field of the run it would have been lost at the first export. Older runs lack it, and are never paused.
- **The marks are in the run's entry of the configuration.** They cannot be computed from the history, which is thinned. Each change sends the whole configuration,
  so the worst ratio is noted only when it has grown by a quarter.
- **A branch's inherited marks are computed from its ancestors.** We first copied them at the submission. But then a branch that had mended the fault raised the alert again, and its own marks could not be told from its parent's.
- **The leader sets the state `paused` itself,** and the other servers accept that only for a default step. A separate stage would have needed a case wherever the state is read, and `failed` would have hidden that the run can go on.
  A hostile leader gains nothing, since it could already fail the run. A revocation lifts a pause for which no commit shows a cause.
- **The step is not changed automatically.** That would end exact reversal, and the simple rule for a step's time.
- **`evolve` takes the coarse step back** by reversing it, and does not write `--out`, where a script would take it for the last step.

`tests/cli/test_default_time_steps.py` and `tests/cluster/test_coarse_time_steps.py` fail with release 0.5.
