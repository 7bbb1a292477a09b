# A lost step that a client wanted was never recomputed

**Found by.** An independent review of 951aeee.

**How it showed.** The fault test `with_lost_steps` failed now and then. It waited 120 s for repair to end, while the status said that one step and
0 bytes were short of copies. The record of the failure shows a request to pin step 24, and 0.2 s later the loss of two disks. The step
got a 503 from then on. An independent review found a second case: a visitor stayed on a recent step whose two holders lost their disks, and got a 503 for as long as they asked.

**The cause.** The leader recomputed a lost step only if somebody had been promised that it would last. A pin is such a promise only once it is confirmed, and
it is confirmed only once the step has its copies. So the unconfirmed pin held the lost step for an hour, the status counted it, and nothing brought it back. The visitor's
brief pin was no promise either, and each failed query renewed it, so the step never became a 410.

**The fix.** A lost step is also recomputed if it is held for a client: by a pin, confirmed or not, or by a visit (`lost_steps.cpp`).

**The tests.** `ReplayListTest.AStepThatIsLostBeforeItsPinIsConfirmedIsRestored` and `ALostStepIsRestoredForAVisitorButNotForItsOwnSake`. With real processes,
`test_a_recent_step_comes_back_for_a_visitor_who_stays_on_it`.

**The cost.** After the loss of two disks, the live run also gives way to the replays of the steps that visitors are reading.
