# `leave --dir` leaves only one copy of an old step behind (open)

**Found by.** An independent reading of the promises (a model), as B6 of [the documents that disagreed](../../trials/documents-that-disagreed.md).

**How it shows.** P149 says that a `leave` which succeeds leaves every promised copy behind. After `leave --dir`, some slices have one copy on the running servers, and the other in the stopped server's folder. Repair begins 20 s later.

**The cause.** `leave --dir` is also the documented way to restart or upgrade a server (P220), and P138 promises that a restart of under 20 s copies no old steps. The command cannot know whether the server will be back.

**What was tried.** We treated a server's own wish like an operator's `leave NAME`. The test below then passed. But the simulator's situation `restarts-in-turn`, which checks P138, failed in three seeds of three, with 15 to 56 slices copied for a restart.
A large store could also not be copied in the two minutes of P22, so each step of an upgrade would wait that long and then fail. The change was undone.

**What is left to do.** All of these promises hold only if the lab can say which of the two it means, and that needs a new flag. Until then, the operator's `leave NAME` makes the copies, even after the server has stopped.

**The test.** `tests/known_issues/test_copies_after_a_local_leave.py`, which is expected to fail.
