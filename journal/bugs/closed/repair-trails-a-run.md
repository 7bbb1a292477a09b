# Repair can stay a few kept steps behind a run for good

**Found by.** The simulator, with `--seed 4100692` at b7f74f93: "the pool does not repair its old steps: the status says that 9840 bytes lack copies".

**How it shows.** After all faults have healed, four to seven steps lack a copy for over 100 s, while a branch advances. Repair copies steps all the time, and none is lost. Several of the servers share one machine.

**The cause.** The branch was a side run on four of the servers. Those were chosen from at least two labs, while repair wants a lab for each copy. So with three copies, every new kept step lacked a lab. We inferred this from the seed's trace and the code, and did not run that seed with only this fix.

**The fix.** A side run's servers, and those that are reserved for it, span as many labs as it has copies. Sparing a server for its slow link or old CPU had the same mistake, and no longer costs a lab either.

**The test.** The simulator's situation `side-run-with-three-copies`, of which one seed in ten fails without the fix. No test covers the spared server. It replaces the test of the seed, whose history any change alters.

**The cost.** The only server of a third lab takes part in every run with three copies, even if it is slow.
