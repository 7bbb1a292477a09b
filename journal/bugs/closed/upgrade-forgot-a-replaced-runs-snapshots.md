# After an upgrade, a removal gave up a replaced run's snapshots

**Found by.** An independent tester of the catalogue of snapshots (a model).

**How it showed.** The two servers that had all files of a replaced run's snapshots were down during an upgrade from 0.8. Both could be removed without `--force`, and no alert came.

**The cause.** The catalogue had not seen those files, the count of 0.8 covers only deleted runs, and a replaced run's schedule was read only as far as its branches need it.

**The fix.** While the catalogue is incomplete and a server is silent, all that the schedule has written counts.

**The cost.** If a server is silent at the upgrade, a replaced run's snapshot that its owner had cleared away with its receipts raises an alert.

**The test.** `AReplacedRunsSnapshotIsMissedThoughAnUpgradeHasSeenNoneOfItsFiles`.

**What is left.** While the only holders of a run that 0.8 has deleted are absent, the status does not count its snapshots, though their removal is refused.
