# `submit` refuses runs that earlier releases computed on the same disks (open)

**Found by.** An independent review of the changed tests and promises (a model).

**How it shows.** Release 0.5 accepted 170,000 particles for 1,900 steps on three disks of 44 MB. P338 asks for room for the first step and four more, and that run has it. It is now refused. For the same reason `resume --steps` can be refused, which P247 did not foresee.

**The cause.** A run of over 96 steps needs room for eight steps, of which [three are for waypoints](owed-steps-come-late.md), and its least room must [outlast the loss of a machine](owed-step-never-comes-back.md#after-the-loss-of-several-servers).

**What was tried.** Nothing. Those reserves are the fixes of two other bugs, so this needs another way to bring back a shown step.

**The test.** `tests/known_issues/test_smaller_largest_run.py`.
