# A branch's history had one step in its parent's units

**Found by.** An independent tester (a model).

**How it showed.** After a branch that doubled G and the unit of mass, the energies of the step where they part were twice too large. The page showed an energy error of 51% for good.

**The cause.** That step has the parent's commit, since only that has energies, but it was converted as the branch's.

**The fix.** A commit's energies are converted from the units of the run whose history has it.

**The cost.** None.

**The test.** The last of `tests/cluster/test_branches_with_other_units.py`.
