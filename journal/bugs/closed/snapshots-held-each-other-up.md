# Snapshots held each other up

**Found by.** Independent testers (models), and the simulator with `--small-caps --seed 31`.

**How it showed.** Each overdue snapshot took 2 s, so a backlog took minutes. By reading, one run's lack of room also had another's overdue snapshots skipped, and one that could not be written again starved the later ones.

**The cause.** The leader rested after asking for a replay as after a failure. All runs shared one record of failures, and mending always began with the first lost step.

**The fix.** The leader waits for the replay itself, each run has its own record, and lost snapshots take turns.

**The test.** That seed. No test shows the two faults that were found by reading.
