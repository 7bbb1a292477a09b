# Replays, restorations and pauses took turns so that a run stood still

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent review of 951aeee.

**How it showed.** In a campaign with several runs, the main run made no step for 120 s after two disks were lost. A client's short replay waited for 88 s.

**The cause.** There were three.

1. A run that was resumed waited for the rest of a replay's 15 s, and the operator paused it again sooner, several times in a row.
2. Replays that restore lost steps always came before those of clients.
3. A paused run's lost newest step was restored at the end of a stretch of older ones, and the run waited for all of them when it was resumed.

**The fix.** A replay's turn is safe only from the run that it has interrupted. Any other ends it after one step, and is then owed the usual share. The two kinds of replay have the turns alternately.
A step for which something begins to wait gets a replay of its own, if that is done sooner.

**The test.** In `ReplayListTest`: `ARunThatIsResumedBrieflyAdvancesEachTime`, `RunsThatKeepTakingOverAdvanceAndLeaveALostStepItsShare`, `ALongRestorationCannotHoldBackAClientsReplay` and
`AResumedRunDoesNotWaitForAWholeStretchOfLostSteps`.

**The cost.** While clients keep asking for long replays, lost steps get two fifths of the pool instead of two thirds. The cluster configuration has two new fields.
Clients' replays still get a third of the pool, which is by design, so a long one takes three times its computing time.
