# A side run's status has the main run's figures for the servers (open)

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it shows.** While a run of 40,000 particles advances, the status of a side run of 3,000 lists servers whose particles add up to 40,000. The page divides their busy times by the side run's step.

**The likely cause.** `StatusReporter::status` describes one plan, whichever run was asked about.

**What is left to do.** No fix was tried. The request to the leader must name the run.

**The test.** `tests/known_issues/test_figures_of_a_side_run.py`.
