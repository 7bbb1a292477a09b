# Records took memory that nothing counted

**Found by.** An independent tester of load (a model), in 0b7dbf46.

**How it showed.** One token asked 16 times at once for the record of 70,000 steps, and a server with `--memory 150MB` took 226 MB.

**The cause.** The route reserved nothing, and built a tree of JSON that was several times as large as its text.

**The fix.** The record reserves its room first, and its digests go straight into the text. The lists of steps and of runs reserve theirs too. The list of snapshots still does not.

**The test.** `QueryServiceTest.LongListsAreRefusedBeforeTheyAreMadeIfTheCallerHasNoRoom`, which fails without the reservations.

**The cost.** A token's large lists wait for each other, and get a 429 if it leaves too many answers unread.

**The tester's case again.** Our build without optimisation was too slow to make the 70,000 steps in time. So 0b7dbf46 made them, and the servers were restarted with the fix. All 32 records were answered, and the server stayed at 45 MB.
