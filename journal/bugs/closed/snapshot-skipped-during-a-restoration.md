# A snapshot was skipped, and a replay failed, while their only source was being restored

**Found by.** The developers, by reading.

**How it showed.** Only in unit tests. The one step from which a snapshot's replay could start was certainly lost, and the pool was restoring it. The snapshot was skipped for good, with an alert. A client's replay that had started
from that step failed after a minute. So did the snapshot of a branch's lost step, while the branch's first step was being restored from its parent.

**The cause.** Three places took a certain loss for a final one.

**The fix.** All three now ask whether there would be a way once the lost steps that can be restored are back (`after_waiting`), and wait if there would be.

**The tests.** The three cases of `ReplayListTest` that end in `WaitsForTheRestorationOfItsOnlySource` or `OfItsFirstStep`. They fail without the fix.

**The cost.** None.
