# A revocation ended confirmed pins in a pool that had very many

**Found by.** An independent tester of the cluster's core.

**How it showed.** 86 tokens pinned 32 steps in each of four runs, and one more token pinned a step of a fifth. After `revoke`, that step answered 410.

**The cause.** The limits on pins were counted for each run, so nothing bounded the list of holds. When the configuration is rebuilt, only the first 10,922 holds are taken over.

**The fix.** A token's 32 pins are counted over all runs. The pool grants 6,400 pins to clients and 2,560 brief ones, which stays below that number. A pin that exists can always be renewed.
Waiting for a replay counts as a pin, since it ends in one. Another tester found that this had been left out.
The bound first let a hostile leader's repeated pins block new ones after its revocation, which `test_a_forgery_that_is_accepted` caught. A revocation now drops the repetitions, and brief pins do not count against clients.

**The test.** `RetentionPolicyTest.ThePoolGrantsNoMorePinsThanSurviveARevocation` and `ReplayListTest.WaitingForAReplayCountsAsAPin`.

**What it cost.** A token that worked on several runs could have more pins before.
