"""What a hostile leader does to the operator's runs does not outlast its revocation."""

import pytest

from support.hostile import HONEST, HOSTILE, IC, KEEP_EVERY, drop_holds, pool_with_hostile_lab
from support.hostile_leader import hostile_leader, show_replacement_as_done
from support.program import wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

LAST = 2 * KEEP_EVERY


@pytest.fixture
def labs(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as consortium:
        yield consortium


def revoke(labs):
    labs.operate("revoke", "lab", HOSTILE)
    labs.wait_for_members(*HONEST)


def steps_of_runs(labs):
    return {run["name"]: run.get("step") for run in get_json(labs, "/v1/runs")["runs"]}


def test_a_replacement_that_asks_for_no_step_deletes_nothing(labs):
    labs.operate("submit", "--name", "new", "--ic", IC, "--steps", 0, "--replace")
    wait_for_step(labs, 0, "new")
    show_replacement_as_done(labs)
    revoke(labs)
    assert set(steps_of_runs(labs)) == {"run-1", "new"}


def test_a_replacement_whose_later_order_asks_for_no_step_deletes_nothing(labs):
    labs.operate("submit", "--name", "new", "--ic", IC, "--steps", 0, "--replace")
    wait_for_step(labs, 0, "new")
    labs.operate("resume", "--run", "new", "--steps", 0)
    show_replacement_as_done(labs)
    revoke(labs)
    assert set(steps_of_runs(labs)) == {"run-1", "new"}


def test_resuming_the_old_run_withdraws_its_replacement(labs):
    labs.operate("submit", "--name", "new", "--ic", IC, "--steps", 0, "--replace")
    labs.operate("resume", "--run", "run-1")
    labs.operate("pause", "--run", "run-1")
    labs.operate("resume", "--run", "new", "--steps", 5)
    wait_for_step(labs, 5, "new")
    show_replacement_as_done(labs)
    revoke(labs)
    assert set(steps_of_runs(labs)) == {"run-1", "new"}


def test_a_refused_replacement_is_made_void(labs):
    refused = labs.operate("submit", "--branch", 10**7, "--replace", check=False)
    assert refused.returncode == 2 and "not committed yet" in refused.stderr
    assert len(get_json(labs, "/v1/admin/config").get("deletions", [])) == 1


@pytest.fixture
def finished(tmp_path):
    """The hostile lab has a member, and the run has reached its last step."""
    with pool_of(tmp_path, HONEST + HOSTILE) as consortium:
        consortium.servers.pop(HOSTILE).kill()
        consortium.operate("submit", "--ic", IC, "--keep-every", KEEP_EVERY, "--steps", LAST)
        wait_for_step(consortium, LAST)
        yield consortium


@pytest.mark.parametrize("step", [LAST + 1, 2**40])
def test_a_finished_run_gets_no_further_commit(finished, step):
    with hostile_leader(finished) as leader:
        drop_holds(leader.config)
        leader.commit([leader.false_commit(step)], history_end=step + 1)
    revoke(finished)
    assert status_of(finished)["step"] == LAST
    wait_until(lambda: finished.request_succeeds("a", f"/v1/steps/{KEEP_EVERY}/sums"), "the kept step")


def test_a_branch_starts_from_the_step_that_the_operator_has_seen(labs):
    digest = get_json(labs, f"/v1/steps/{KEEP_EVERY}")["digest"]
    labs.operate("submit", "--name", "branch", "--branch", KEEP_EVERY, "--steps", KEEP_EVERY)  # It waits for its turn.
    with hostile_leader(labs) as leader:
        branch = leader.config.runs[1]
        branch.suspended_at = KEEP_EVERY + 1
        leader.commit([leader.false_commit(KEEP_EVERY, run=branch.id)])
    revoke(labs)
    labs.operate("pause", "--run", "run-1")
    assert wait_for_step(labs, KEEP_EVERY, "branch")["digest"] == digest
    assert digest.encode() in branch.submission.body
