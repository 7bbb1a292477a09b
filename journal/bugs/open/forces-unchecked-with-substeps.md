# The forces of a large run with substeps cannot be checked

**Found by.** An independent tester of suspected bugs (a model).

**How it showed.** `force-check` refused every run with `--substeps`, and `watch-forces` every run with either kind of substeps.

**The cause.** Both read a kick from two stored steps, and with substeps many kicks lie between those.

**What is fixed.**

- With hole substeps, both leave out the holes and the particles that can come within their reach, in a run of any size. `watch-forces` learns the holes' places from two labs, or from a copy that fits its digest.
- With `--substeps`, `watch-forces` fetches the step before, and computes the step again on the operator's machine. If the digests differ, it compares every particle.
  A liar's particles pull wrongly on the others too. So a lab is named only if its median error is four times that of every other lab, and if nine in ten forces change by under half within the step. Otherwise the alert says that the step is wrong, and names nobody.
- For `force-check`, the server that is asked computes the step again. It reports the first kick, plus the mean of whatever the stored velocities differ by. It showed 1% for a pool that skewed its forces by 1%.
- `force-check` gave a 413 above about 770,000 particles, however much memory the server had. It now goes by the server's account of its memory alone (`tests/cluster/test_force_check_of_a_large_run.py`).
  A step of two million particles took `evolve` 160 bytes for each. We did not try a check of that size.
- By reading, `force-check` judged a branch's first step by the parent's physics. It now uses the branch's, and refuses if the time step, G or the softening differ. No test shows this.

The tests are in `tests/cluster/test_watch_forces.py`, `test_substeps.py` and `test_marks_with_substeps.py`.

**What is left.** With `--substeps`, one machine must compute a whole step. `force-check` claims 260 bytes a particle, and gives a 413 if that is over half of the server's memory.
`watch-forces` needs 520 bytes a particle, and gives up after eight minutes with an alert. `tests/known_issues/test_force_check_with_substeps.py` is expected to fail.

We weighed three ways without that limit, and built none:

| Way | Why not |
|---|---|
| Read the kicks from a slice's log | From about ten substeps on, a slice is stored whole and has no log |
| Store the last kick with each step | No digest covers it, and a liar could cheat in the other substeps |
| Interpolate the sources between the two steps | By our estimate its own error passes the accuracy at about ten substeps, so honest servers would be named |

**What a user can do.** A branch with `--substeps 1` takes the same leapfrog steps, and both checks work on it.
