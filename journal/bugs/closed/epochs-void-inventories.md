# During a removal, new epochs voided all inventories

**Found by.** An independent review of the first fixes.

**How it showed.** An independent review removed one of five servers that held 1,000 kept steps, while a new run began every three seconds. At about every second epoch, `unchecked_steps` went back to 1,001, although no server had come or gone.
A removal waits until every step has been checked, so with more kept steps or faster epochs it would not have ended.

**The cause.** In a new epoch the leader could compare the servers with [those of its last inventories](inventory-of-many-steps.md) before it had noted which of them were leaving. The removal then seemed to have ended and begun again.
The findings were also voided whenever the leaving server began or ended its work, which it does in the next turn of every run whose newest step it holds.

**The fix.** The leader notes the departures first. A change of work voids only the findings about steps that could not be read.

**The test.** `driftwell_sim --staged epochs-during-a-removal`.

**The cost.** None.
