# A pin could not be renewed while its step was being restored

**Found by.** An independent check of the promises under faults.

**How it showed.** Python had pinned a step for 60 s and renewed it every 15 s. Both holders of a slice were destroyed, and restoring the step took over a minute. The pin ran out, the restoration was dropped, and the next query raised `StepGone`.

**The cause.** Every request about a step that is being restored got a 503, so no renewal reached the leader.

**The fix.** A step that has a client's pin can be pinned again while it is being restored. A step without one still gets no pin until it can be read.

**The test.** `QueryServiceTest.APinIsRenewedWhileItsStepIsBeingRestored`.

**The cost.** None. The renewal takes effect at once, but it is confirmed only when the step has its copies again. Until then the answer is a 503 which says that the step is pinned, and Python asks again.
