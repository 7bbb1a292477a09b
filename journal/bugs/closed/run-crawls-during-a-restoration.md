# The run gets far less than a third of the pool while lost steps are restored

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent tester's check of the promises, which compared the guides with the list of promises.

**How it shows.** The live run should get a third of the pool's time while lost steps are restored. On five servers, a run made 20 steps a second until two disks were emptied, which took 14 kept steps.
It then made 1.3 steps a second, or 7% of its pace, for the half minute that the restoration took. It never stood still for more than about 2 s, and had its old pace afterwards. Nothing is lost, and no answer is wrong.

**The cause.** It is the price of [short turns](long-turns-of-restoring-replays.md). Each change of run takes time, so the run now gets only a tenth as long as each turn took (`kRunTimePerRestoringTime`), or one step.
The unit test `ALostStepGetsTwoThirdsOfThePoolAndTheRunGoesOn` still finds a third, since its steps take a whole second. So a run with slow steps suffers less.

**What was tried.** With short turns and a third for the run, [34 lost steps were still unreadable](../open/many-lost-steps-come-back-slowly.md) at the limit of a campaign. Unreadable steps are the worse bug, so the tenth was kept.
To keep both promises, a replay must compute beside the run.

**The fix.** [A replay now computes beside the run](../../decisions/runs-side-by-side.md), with half of each core.

**The test.** `tests/cluster/test_share_while_steps_are_restored.py`, and in virtual time the staged situation `many-steps-restored`.
