# An export from too few sound folders gave an old step as the newest

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** Step 200 was committed. An export from one folder of three wrote step 10, and one from two folders, of which one had a flipped bit in its metadata log, wrote step 122. Neither said that there might be later steps.

**The cause.** A missing `steps.jsonl` counted as an accepted loss, and copied folders never have one. A damaged log counted as a whole witness.

**The fix.** Commands that only read say that the folders may lack steps unless half of the members' logs are whole. The export itself is a true step under its true number, and is the best that those folders hold, so it is not refused.

**The test.** `test_an_export_from_too_few_sound_folders_says_that_they_may_be_behind` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** None.
