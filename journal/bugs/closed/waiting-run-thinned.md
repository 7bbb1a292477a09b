# A kept step that a status had listed got a 410

**Found by.** A rare failure of `test_with_most_disks_full_an_alert_names_them_and_commands_still_work`.

**How it showed.** Three of four servers came back with a `--disk` far below what they held. The run waited for room, and the operator stopped it. An export of kept step 1 then got a 410.
The log of that failure was not kept. But a copy of the test that looked at the list of kept steps found step 1 thinned out in 9 of 12 trials. The test itself seldom noticed, since such a step stays for 45 s more.

**The causes.** Steps that had been finished before the restart were committed after it, and each pushed out an old kept step, although the run could not go on anyway.
And where the disks had no room to let a thinned step stay for 45 s, it was refused at once, even if a status had just listed it.

**The fix.** While a run waits for room, no commit thins it. It gives up kept steps only by the rule for waiting runs: after 90 s, and only if that helps. A step that is thinned out without notice is owed for 45 s.
Step 1 then stayed in 12 of 12 trials.

**The tests.** `RetentionPolicyTest.StepsThatWereUnderWayWhenTheDisksFilledPushOutNoKeptStep` and `EveryKeptStepThatAStatusHasListedIsPromisedForItsTime`, which were seen to fail without the fix. The system test now checks the list too.
