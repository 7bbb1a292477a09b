# With hole substeps, `watch-forces` said that honest servers of 0.6 give no sound copy

**Found by.** An independent tester of the fixes (a model). No release has it.

**How it showed.** During an upgrade, no check of a run with `--hole-substeps` succeeded while both holders of some slice ran 0.6.

**The cause.** The check asks each slice's holders for its black holes, and 0.6 refuses that question. The check then asked for a copy, but only of the holders that had answered.

**The fix.** It asks every holder for its copy, and computes the answer from one that fits the digest.

**The test.** `test_servers_of_release_0_6_pass_with_hole_substeps` in `tests/cluster/test_watch_forces.py`.

**The cost.** Until the upgrade is over, each check of such a run fetches the slices that servers of 0.6 hold.
