# With many kept steps, the inventory stalled repair and the status was false

**Found by.** An independent review of 951aeee.

**How it showed.** In an independent review, seven servers on links of 10 Mbit/s held 8,000 kept steps, and one disk was emptied. Nothing was copied for minutes, the live run lost
epoch after epoch, and the status said that no step was short of copies.

**The cause.** One poll listed every slice of every held step. Its answers held up the pings, came too late and were thrown away, and each new epoch began again. Meanwhile the old count stayed on show.

**The fix.** An inventory asks about a bounded number of steps, and about fewer while the answers are slow. `InventoryLedger` chooses them and keeps the findings across epochs.
When a server comes, goes or restarts, every step counts as unchecked until it has been asked about, and the status says how many are. A leaving server is judged only once none is left.
Since the size is bounded, inventories now also look for every visited step, so that any that is lost comes back.

**The tests.** `InventoryLedgerTest`, and `test_with_many_kept_steps_the_status_reports_no_shortage_only_once_all_are_repaired`.

**The cost.** With many kept steps it takes longer to find every shortage on fast links: by the constants, up to 350 steps a second are asked about on seven servers, and 14 on 600. A removal waits for a whole sweep in which no server changes. `short_of_copies` has the new field `unchecked_steps`.
