# A run that was brought back took the name of another

**Found by.** An independent review of release 0.3.0.

**How it showed.** Run `old` was replaced by `new`, and a third run was then submitted as `old`. After `driftwell resume --run ID` of the first, every query and command that named `old` went to it, and no longer to the third.

**The cause.** A name that two runs have means the older one, which suits a replacement under the same name. Nothing checked the name when a run came back.

**The fix.** `resume` refuses while a third run has the name, and says how to free it. If the namesake is the run's own replacement, it warns that the name means the old run again. A run cannot be renamed, since its name is signed.

**The test.** `test_a_run_that_is_brought_back_takes_no_other_runs_name`. It fails with release 0.3.0.

**The cost.** None. `revoke` still brings a run back under any name, since it must not be refused.
