# A branch's energy error counted the change of physics

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** A branch with another softening showed 2.7e-3, where its drift was 5e-5.

**The cause.** The chart compared every energy with the parent's at step 1.

**The fix.** The chart adds up the changes within each run of the branch's ancestry, and leaves out the jumps between them. Our first fix plotted only the branch's own steps, but the manual promises the error since step 1.

**The test.** `test_a_branchs_energy_error_is_its_own` in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
