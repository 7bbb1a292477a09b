# The snapshots of many runs made `leave --dir` fail, and held up the live run's

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A suite of 600 runs had one snapshot each, and the labs were 200 ms apart. `leave --dir` failed after its two minutes, and the live run got no snapshot in that time (P22, P204).

**The cause.** The leader listed one run after another, a round trip each, in the thread that also has snapshots written. Copying went run by run too, with half a second between two runs, and an heir fetched one file at a time.

**The fix.** One listing covers up to 256 runs, or fewer if the catalogue says that they have many files. One order to an heir covers files of any runs, and it fetches eight at a time.

In the tester's case, on a crowded machine, `leave --dir` then succeeded after 55 s, with both copies of every file made. The live run got 5 of its 29 snapshots meanwhile, and the others stayed due.

**The cost.** An heir has up to eight pieces of 1 MB in memory, and as many threads. The look still shares its thread with the writing, so a pool with very many files delays a due snapshot by as long as they take to list.

**The test.** `test_the_snapshots_of_hundreds_of_runs_are_handed_over_within_the_time_of_a_departure`.
