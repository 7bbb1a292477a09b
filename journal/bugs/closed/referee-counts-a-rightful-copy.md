# The simulator called a rightful second copy a waste

**Found by.** A campaign of the simulator: seed 3200250 of `guests-in-a-storm`, on release 0.6.

**How it showed.** "Slice 11 of step 12 is sent again, with no fault to blame."

**Cause.** The check was wrong, and the product was not. The server had fetched that slice of a checkpoint. The checkpoint was let go at 62 s, and a revocation held it again at 66 s, so its third copy had to be made anew.

**Fix.** The referee forgets a copy when its receiver sees the step go from held to not held.

**Test.** That seed passes on the code of 0.6 with this change alone. It takes another course on later code.

**Cost.** None.
