# Visitors could keep a pin out for minutes

**Found by.** The campaign with seed 213 and `--disk 100MB`, in which no pin was confirmed for 120 s. That run's record was not kept. The causes below were found in the records of two later runs, so it is not certain which of them it met.

**How it showed.** A pin of a recent step got "the pool is making room for pins" while there was room for over a hundred, or a 503 because its step had "yet to be recomputed".

**The causes.** Pins rank above visitors, but three rules put them behind.

1. A new pin waited until the served steps fitted in their room. That room shrinks to five steps when a single disk is 70% full, as it is after another has been lost. `latest`, released pins and recomputed steps can take more than that for good.
2. If the step was owed, its replay queued with those of visitors, in no order.
3. A server sends the leader one request for an owed step at a time for each token. A pin's request could be passed over again and again for the same token's queries.

**The fix.** A pin waits only if served steps take more than was planned for them. The disks' reports limit pins by the pins' own rule. A step that is wanted for a pin is asked for separately, and is recomputed at once if the pin has room.

**The tests.** `RetentionPolicyTest.OneCrowdedDiskAndAFewServedStepsKeepNoPinOut` and `ReplayListTest.AnOwedStepThatIsWantedForAPinDoesNotQueueWithVisitors`. The third cause has no test of its own.

**What it cost.** Pins can take the disks from 70% to 75% while visitors' steps run out.
