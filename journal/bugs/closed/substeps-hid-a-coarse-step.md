# Substeps hid a time step that was too coarse

**Found by.** An independent tester of the physics (a model).

**How it showed.** A dwarf plunged through an external potential with its default step and `--substeps 80`. Its worst leapfrog step was 9.6 times the advised one, but the pool reported 2.6 times, and neither paused nor marked the run.

**The cause.** A step kept only the diagnostics of its last leapfrog step. The count of coarse kicks was lost in the same way.

**The fix.** `Diagnostics::add_substep` joins the leapfrog steps, for a pool and for `evolve`. The sums are those of the last, and the advised step is the least of all.
The greatest count of coarse kicks is not the sum of each slice's greatest, so the diagnostics carry one count for each substep. That keeps the result the same on any split.

**The cost.** A server's report grows by 8 bytes for each substep. Servers of release 0.6 cannot decode those counts, so runs of physics versions before 11 still report the coarse kicks of their last substep. Their advised step is mended.

**The tests.** `tests/cluster/test_marks_with_substeps.py`, and `test_a_step_advises_what_its_worst_substep_does` in `tests/cli/test_judging_time_steps.py`.
