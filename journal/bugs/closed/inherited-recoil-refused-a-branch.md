# A branch from an inherited step could not turn off hole substeps

**Found by.** An independent tester of the fixes (a model).

**How it showed.** `--hole-substeps 1` was refused with "--hole-recoil once needs --hole-substeps", though that flag was not given. No release had this.

**The cause.** The parent's recoil was passed on as if the user had chosen it.

**The fix.** It is passed on only to a branch that has hole substeps.

**The test.** `test_a_branch_of_a_branch_can_drop_hole_substeps_and_remembers_a_deleted_parent` in `tests/cluster/test_replace_and_branch.py`.
