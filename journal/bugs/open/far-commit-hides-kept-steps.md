# One far commit made a run's kept steps unreadable

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader added step 2^40 to a run that had finished at step 200. After the revocation 20 of its 21 kept steps gave 410, and
the pool was busy for good.

**Cause.** Servers took a commit with any number, and kept steps are spread over a run's length. `/v1/record` also read every step's digest, whichever
it listed.

**Fix.** `check_commits` refuses an append or an answer to a poll with a commit beyond the signed last step, or with a leap of more than 10,000 steps
for each second since the server last heard from a leader. `/v1/record` skips what it does not list.
A restarted server goes by [the date in its journal](../closed/expired-invitation-enrols.md).

A run that has not reached its last step can still get false commits within those limits. A step that no honest server stores looks the same whether it was invented or its copies are lost. But a gap that thinning never leaves
is proof. If a run has one and its newest step cannot be read, `revoke` replaces it with a branch of the same name and settings, from the newest step that can be read. Taking the commits back in place would need every cache of every server, and every absent server, to forget them. A new ID needs none of that.

The branch needs no room or name beside the old run. An independent tester found that it was refused on full disks, and while another run had the name.

The same tester found that a paused run lost true steps that were no longer stored, and their pins. The branch now computes them again, and `revoke` moves the pins to it.

The mended run used to come last in the list, and so became the default run. Its submission now has the label `mends`, with its parent's ID. Such a run is listed, takes its turns and counts as the default in its parent's place.

**False commits that leave no gap.** `revoke` waits for up to 30 s while the pool recomputes them. At first it mended the run if that gave another digest. An independent tester then had a true run set back,
by a server that flipped bits while a lost step was recomputed. The pool sees the same two digests in both cases. So `revoke` now downloads the last readable step, and computes the later ones on the operator's machine.
It mends the run only if it gets the very digest that the pool's recomputation gave. That takes two independent computations which agree, so no single faulty machine can cause it, the operator's included. If it gets the
committed digests, it says that a server is faulty, and leaves the run alone.

**What is left, and why it stays.** A run may be too large for the operator's machine, or take longer there than `--check-for` allows. `revoke` then prints the `submit` that goes on from the last sound step, and the operator decides. The digest of a
step depends on every particle, so no sample can check it. A [recheck](../../decisions/rechecks.md) has the pool recompute the steps twice, with audits, and marks them as wrong. It replaces no run by itself, since the same faulty server may take part in both. Nor is it proof that no server holds a part of the step: a lost step
can look like that, and a hostile leader can plant slices. That case is in `tests/known_issues/test_false_commits_without_a_gap.py`.

**Test.** `tests/cluster/test_runs_outlast_a_hostile_leader.py`, `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on`, and `tests/cluster/test_harm_ends_with_a_revocation.py`, whose cases about
commits failed on 0.2.0 in their first form. In `tests/cluster/test_mended_runs.py`, the cases about the run's place and about the next step fail on 0.3.0. The third guards a true run against faulty servers.

**Cost.** A machine that was suspended, so that its monotonic clock stood still, waits a second for every 10,000 steps that it has missed. A mended run has a new ID, and computes again
whatever true steps were no longer stored. A paused run that computes true steps again gets the last of them as its last step.
`revoke` has the new flag `--check-for`, and may compute for that long. Version 0.3.0 ignores the new label, and lists a mended run last.
