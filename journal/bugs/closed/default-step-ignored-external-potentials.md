# A default time step ignored external potentials, and the benchmark's had no mark

**Found by.** An independent tester of suspected bugs (a model), after a review of the known limits.

**How it showed.** `plummer:n=1000` in `--external plummer:mass=3,scale=0.3` ran at just under four times the advised step, and changed its energy by 8% in silence. `merger` runs at about three times, and said nothing either.

**The cause.** A model chose its step from its own mass alone, and a mark comes only above four times the advised step.

**The fix.**

- From physics version 11 on, a default step is at most the advised one where the model comes nearest to the potentials' centre (`dynamics/external_step.h`). That is the pericentre of a bound orbit, less the radius that holds 99% of the mass.
  An unbound orbit is judged at its start, since the run may end long before the passage.
- A `galaxy` with unequal softenings took a `--softening` of exactly its smallest length to mean that it kept the others too, which gave 3.3 times the advised step. All the lengths are now compared.
- `merger` keeps its step, and the status and the record of a run with that step have a mark among their `accuracy_warnings`. It follows from the run's model and step, so older runs have it too. It is no alert, since nothing has gone wrong with the pool.
- `evolve` and `run` warn once if a step was over the advised one and the energy has changed by over 2%.

**The cost.** A model that comes near a compact potential takes more steps by default. `--physics-version 10` gives the old step.

**What is left.** [A pool has no mark for a lost energy](lost-energy-had-no-mark.md).

**The tests.** `tests/cli/test_judging_time_steps.py`, and `test_the_benchmark_is_marked_for_its_default_step_alone` in `tests/cluster/test_marks_with_substeps.py`.
