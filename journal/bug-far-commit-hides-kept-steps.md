# One far commit made a run's kept steps unreadable

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader added step 2^40 to a run that had finished at step 200. After the revocation 20 of its 21 kept steps gave 410, and
the pool was busy for good.

**Cause.** Servers took a commit with any number, and kept steps are spread over a run's length. `/v1/record` also read every step's digest, whichever
it listed.

**Fix.** `check_commits` refuses an append or an answer to a poll with a commit beyond the signed last step, or with a leap of more than 10,000 steps
for each second since the server last heard from a leader. `/v1/record` skips what it does not list. **A case is left:** a run that has not reached
its last step can still get false commits within those limits, and a server with an empty or damaged disk cannot apply the second.
A restarted one goes by [the date in its journal](bug-expired-invitation-enrols.md).

Refusing every gap would not cure that, since a leader can as well invent each commit in turn. Only taking such commits back at the revocation would. But a step that no honest server stores looks the same
whether it was invented or its copies are lost, and in the second case clients have seen a true step. So the pool recomputes it, and the operator branches from an earlier step.

**Test.** `tests/cluster/test_runs_outlast_a_hostile_leader.py`, and `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on`.
The case that is left is in `tests/known_issues/test_harm_that_outlasts_a_revocation.py`.

**Cost.** A machine that was suspended, so that its monotonic clock stood still, waits a second for every 10,000 steps that it has missed.
