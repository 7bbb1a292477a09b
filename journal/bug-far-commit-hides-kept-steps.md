# One far commit made a run's kept steps unreadable

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader added step 2^40 to a run that had finished at step 200. After the revocation 20 of its 21 kept steps gave 410, and
the pool was busy for good.

**Cause.** Servers took a commit with any number, and kept steps are spread over a run's length. `/v1/record` also read every step's digest, whichever
it listed.

**Fix.** `check_commits` refuses an append or an answer to a poll with a commit beyond the signed last step, or with a leap of more than 10,000 steps
for each second since the server last heard from a leader. `/v1/record` skips what it does not list.
A restarted server goes by [the date in its journal](bug-expired-invitation-enrols.md).

A run that has not reached its last step can still get false commits within those limits. A step that no honest server stores looks the same whether it was invented or its copies are lost. But a gap that thinning never leaves
is proof. If a run has one and its newest step cannot be read, `revoke` replaces it with a branch of the same name and settings, from the newest step that can be read. Taking the commits back in place would need every cache of every server, and every absent server, to forget them. A new ID needs none of that.

The branch needs no room or name beside the old run. An independent tester found that it was refused on full disks, and while another run had the name.

The same tester found that a paused run lost true steps that were no longer stored, and their pins. The branch now computes them again, and `revoke` moves the pins to it.

**What is left.** The mended run comes last in the list, and so becomes the default run, as `revoke` says. `tests/known_issues/test_place_of_a_mended_run.py` shows that.

False commits that leave no gap need one more command. `revoke` waits for up to 30 s while the pool recomputes them. If that gives another digest, the run fails, and `revoke` prints the `submit` that goes on from the last sound step.
At first it gave that command itself. An independent tester then had a true run set back, by a server that flipped bits while a lost step was recomputed. The pool sees the same two digests in both cases, and no third server
can be known to be sound, so the operator decides. That case is in `tests/known_issues/test_false_commits_without_a_gap.py`.

**Test.** `tests/cluster/test_runs_outlast_a_hostile_leader.py`, `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on`, and `tests/cluster/test_harm_ends_with_a_revocation.py`, whose cases about
commits failed on 0.2.0 in their first form.

**Cost.** A machine that was suspended, so that its monotonic clock stood still, waits a second for every 10,000 steps that it has missed. A mended run has a new ID, comes last in the list, and computes again
whatever true steps were no longer stored. A paused run that computes true steps again gets the last of them as its last step.
