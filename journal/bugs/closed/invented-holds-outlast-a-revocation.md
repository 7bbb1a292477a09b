# A hostile leader's holds on single steps stayed until their run was deleted

**Found by.** An independent tester of the promises (a model).

**How it showed.** A hostile leader wrote holds on 30 past steps, and all 30 were still there after its revocation. They counted against the room for new runs.

**The cause.** An honest leader also holds single steps, such as the last sound one before a failed audit, so the rebuilding of the configuration kept them all.

**The fix.** Such a hold now needs a cause that the operator can see. A trusted step stays if it is the last one before a doubt, a wrong step or a pause for the time step, or if an alert advises it. A run keeps its newest complete checkpoint and its two newest of any kind.
At a pool's first revocation, the holds that only an earlier revocation could have made end too. Each step stays for 45 s more. [An invented cause still keeps a hold](../open/revocation-leaves-work-to-do.md).

**The tests.** `test_holds_on_single_steps_end_with_the_revocation`, and `HoldRestorationTest.ATrustedStepStaysOnlyIfItIsTheLastBeforeAMark`.

**The cost.** A revocation can end a true hold whose alert has been withdrawn and whose doubt is settled. Its step can be replayed.
