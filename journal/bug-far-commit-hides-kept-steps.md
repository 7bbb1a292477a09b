# One far commit made a run's kept steps unreadable

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader added step 2^40 to a run that had finished at step 200. After the revocation 20 of its 21 kept steps gave 410, and
the pool was busy for good.

**Cause.** Servers took a commit with any number, and kept steps are spread over a run's length. `/v1/record` also read every step's digest, whichever
it listed.

**Fix.** `check_commits` refuses an append or an answer to a poll with a commit beyond the signed last step, or with a leap of more than 10,000 steps
for each second since the server last heard from a leader. `/v1/record` skips what it does not list.
A restarted server goes by [the date in its journal](bug-expired-invitation-enrols.md).

A run that has not reached its last step can still get false commits within those limits. A step that no honest server stores looks the same whether it was invented or its copies are lost, but recomputing it tells
the two apart. So `revoke` waits for that, for up to 30 s, if a run's newest step cannot be read. If the step comes out with another digest, or the history has a gap that thinning never leaves, it replaces the run with a
branch of the same name and settings, from the newest step that can be read. Taking the commits back in place would need every cache of every server, and every absent server, to forget them. A new ID needs none of that.

The branch needs no room or name beside the old run. An independent tester found that it was refused on full disks, and while another run had the name.

**What is left.** The same tester found that pins on the steps after the branch's first end, although those steps may be true, and that the mended run becomes the default run. `revoke` says both. A paused run whose false commits
follow no gap stays at its newest stored step until it is resumed. `tests/known_issues/test_what_a_mended_run_loses.py` shows the first two.

**Test.** `tests/cluster/test_runs_outlast_a_hostile_leader.py`, `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on`, and `tests/cluster/test_harm_ends_with_a_revocation.py`, whose three cases about
commits fail on 0.2.0.

**Cost.** A machine that was suspended, so that its monotonic clock stood still, waits a second for every 10,000 steps that it has missed. A mended run has a new ID, comes last in the list, and computes again
whatever true steps were no longer stored. A paused run whose true steps lie before a gap computes them again, and gets the last of them as its last step. If the recomputation takes longer than 30 s, `revoke` says so, and must be given again once that has failed. It then acts on that failure before it has the step tried anew. Until then the status shows the step, with an alert that it is lost.
