# Invented slices made a step unreadable for good

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader had servers store 18,000 invented slices over 900 epochs. After its revocation the first step of a run from a file
could neither be read nor exported, though every true slice was on disk.

**Cause.** The search for the epochs to leave out added up all listings again for each stretch of epochs, and gave up early. `export` and `run` on
stopped folders did not search at all.

**Fix.** The search goes through the epochs from the oldest, and each sum follows from the one before. What it costs to find the true slices no longer
depends on the number of the attack's epochs. The commands for stopped folders use the same search, and load only a copy with the right tally.

**Test.** `WholeVersion.TheLengthOfAnAttackMakesNoDifference` has 20,000 epochs, with a true slice copied before them and after them.

**Cost.** None.
