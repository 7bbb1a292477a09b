# A submitter's small runs take up to 3.7 times its `--cores`

**Found by.** An independent tester of the operator's tools (a model), at a412eb5d.

**How it shows.** With a limit of 0.5, six runs of 500 particles took 1.87 cores of three idle servers by the kernel's count, and 0.27 by the pool's (P143, P264). One run of 200,000 took 0.66.

**The likely cause,** by reading. Only computing is charged, and not each step's messages, storing and commits.

**What was tried.** No fix, for lack of time. No test shows it yet.
