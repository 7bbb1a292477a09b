# A step that a status showed could be gone within seconds


**Found by.** An independent review of 951aeee.

**How it showed.** On small disks, 8 of 12 steps that a status or a history had shown answered 410 five seconds later.

**The cause.** If the last 45 s of a run did not fit on the disks, a step stayed for one second. A status still showed the newest step, and only left out its header.

**The options.** No threshold can mend it, since those steps really do not fit. A status could show only steps that are pinned, but every monitor measures progress by that field, and it then lags by up to 45 s.
The run could slow down until its last 45 s fit, but then anyone who polls the status would slow it, whether or not a step is ever read.

**The fix.** A promise no longer needs room. The leader lists the steps that leave the disks before their time as *owed* (`Retention.owed`), and that list is committed like the holds. A query about an owed step
has the pool replay it, waits up to 20 s, and otherwise gets a 503. It never gets a 410. A server that is cut off shows its last step for 20 s, which the 45 s do not quite cover, so an epoch that lacks a member also owes the steps just before it.

**The tests.** `test_a_step_that_a_status_shows_stays_on_small_disks`, `RetentionPolicyTest.RecentStepsThatDoNotFitAreOwedForTheirTime`, `TheStepThatACutOffServerShowsIsOwedForAsLongAsItMayBeAskedFor`
and `ReplayListTest.OwedStepsComeBackOneAfterAnotherWhereThereIsNoRoomForMore`.

An independent tester then found two bugs in this. A replay's steps lowered the number of kept steps that fit, so one query could cost a kept step. They no longer count there (`KeptStepsDoNotGiveWayToAReplay`).
And a track through several owed steps had them recomputed in a circle. It now reads them one after another.

**What it cost.** Readers of such steps interrupt the run for about a second at a time, and take up to a third of the pool's time, as they always could by asking for replays. With the usual turns of 15 s the step came back sooner, but the gaps between commits passed their bound.
The list of holds, a replay and a pin have new fields. A leader of an older version ignores them.

Recomputing takes three times as long as the run took from the nearest stored step, so a client may have to ask for longer than 30 s. Each request renews the promise. [Some owed steps never came back](../open/owed-step-never-comes-back.md), which was fixed later.
