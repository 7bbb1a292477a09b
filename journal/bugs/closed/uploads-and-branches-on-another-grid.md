# An upload was confirmed with two copies, and a branch on another grid could not be recomputed

**Found by.** An independent review of 951aeee.

**How it showed.** In an independent review, two of seven disks were emptied just after a branch on another grid was confirmed. The branch stayed blocked for good, although its parent had the step.

**The cause.** The first step of such a branch is uploaded. `submit` gave each slice two copies, and left the promised third to repair. The pool also never took the parent as a source, since the particles had been rounded anew.

**The fix.** `submit` uploads three copies, on three machines, and fails if it cannot. A lost first step is recomputed on the parent's grid and checked against the parent's digest. Each holder then rounds its slices to the
branch's grid (`change_grid`). As always, they count only if they add up to the branch's digest.

**The tests.** `test_an_upload_is_confirmed_only_with_three_copies` and `test_a_branch_on_another_grid_gets_its_first_step_back_from_its_parent`.

**The cost.** An upload sends half as much again from the operator's machine. A pool of three machines takes no file while one of them is away or full.
