# A branch with another time step ended at another time than its parent

**Found by.** An independent tester (a model), in release 0.8.

**How it showed.** A run had `--until 0.008`. Its branch with a quarter of the time step was `finished` at 0.0035. The alert about a coarse step advises just such a branch.

**The cause.** `--until` was stored only as a last step, and the branch copied that number.

**The fix.** A label keeps the time, and `src/cli/run_end.cpp` works out a branch's last step from it. The label counts only while it still leads to the run's last step, so `resume --steps` overrules it without a change to the protocol.
A branch with another time step prints the step and the time at which it ends. That also covers the runs of older releases, which have no label. There is no cost.

**The test.** `tests/cluster/test_the_end_of_a_branch.py`.
