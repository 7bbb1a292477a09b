# `run --dir --run ID` brought a replaced run back over a third run's name

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `merger` was replaced by `trial`, and a new `merger` was submitted. Bringing the old one back from the stopped folder succeeded, and from then on the name meant the old run, so `export --run merger` wrote other particles.

**The cause.** The rule against that was the leader's own, and a stopped folder has no leader.

**The fix.** Both ways ask `clash_of_names`, and share the warning for a replacement that has the same name.

**The test.** `test_a_stopped_folder_brings_no_run_back_over_a_third_runs_name`.
