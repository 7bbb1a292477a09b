# A recent step was gone after several removals

**Found by.** The simulator, with seed 97432, the only one of 20,000 to show this. Version 0.4.0 fails with the same seed.

**The cause.** `remove` took a server that was running, but left out of the epoch, for one that was down. Only an inventory told the leader which recent steps a server stores, and inventories ask only the epoch's servers.
In the seed, two leaders that were being removed each blamed their own lab's links and handed over. Each was left out and dismissed within two seconds, and three recent steps had no copy left.

**The fix.** A server's request to join names the newest step that it stores of each run. So a server that is left out is judged by the same rule as one that takes part, and it is taken in if it may work.
A server counts as down only after three suspicion timeouts without such a request, or after 45 s if it was relieved, since its requests may then not get through.

**What else was tried.** A fixed wait of 45 s for every server that is left out also passes the seed. But recent steps last longer than that when runs take turns.

**The test.** `driftwell_sim --staged removed-while-left-out`. All of ten seeds failed before the fix.
