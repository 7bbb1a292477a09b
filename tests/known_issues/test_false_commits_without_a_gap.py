"""What a hostile leader has done should end with its revocation, and need no further command.

`--check-for 0s` stands for a run that is too large for the operator's machine to recompute."""

from support.hostile import HOSTILE, pool_with_hostile_lab
from support.hostile_leader import hostile_leader
from support.known_issue import known_issue
from support.stored_steps import status_of


def test_a_false_commit_of_the_next_step_ends_with_the_revocation(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        with hostile_leader(labs) as leader:
            leader.commit([leader.false_commit(leader.end)], history_end=leader.end + 1)
        labs.operate("revoke", "lab", HOSTILE, "--check-for", "0s")
        with known_issue("far-commit-hides-kept-steps"):
            assert (status_of(labs)["step"] or 0) < leader.end
