# A revocation promised a checkpoint that the stores had given up

**Found by.** The simulator, with seed 3103011 on 0b7dbf46.

**How it showed.** `revoke` said that the checkpoints 8 and 16 were held for seven days, and a server then promised step 8. No disk had it.

**The cause.** Stores give up older checkpoints while their disks are short, which these had been earlier. The revocation looked only at how full the disks were at that moment. Nothing ever checked or restored such a hold.

**The fix.** These checkpoints are treated like kept steps that a revocation lists again. Inventories cover them, missing copies are made, and a lost one is recomputed. A server promises either kind of step only once an inventory has found it.

**The test.** `driftwell_sim --staged checkpoint-given-up`.

**The cost.** A revocation may be followed by replays.
