# Resuming a folder lifted every bar

**Found by.** An independent tester, by reading. A test then showed it.

**How it showed.** A server of `driftwell run` was barred for computing wrongly. After the run was stopped and resumed with `run --dir`, it worked again, though nobody had pardoned it.

**The cause.** A resumed folder enrols its servers anew, and the new entries did not take over the bars and failed audits of the old ones.

**The fix.** A server that is enrolled again under the same name keeps both, by the rules for [one that returns after a removal](removal-lifts-a-bar.md).

**The test.** `test_a_bar_outlasts_the_resumption_of_a_folder` in `tests/cluster/test_bad_hardware.py`, which fails without the fix.

**The cost.** A folder that has been moved to sound hardware needs `driftwell pardon`, and waits for it if no other server can do the work. A resumption on fewer servers forgets the bars of those that it drops.
