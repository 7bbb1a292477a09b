"""What a hostile leader has done should end with its revocation."""

from support.hostile import HONEST, HOSTILE, IC
from support.hostile_leader import hostile_leader
from support.known_issue import known_issue
from support.stored_steps import get_json, pool_of, wait_for_step


def test_false_energies_of_a_new_step_are_corrected(tmp_path):
    """The leader knows the next step's digest, here from an equal run, and commits it before the pool computes it."""
    def commit_of(run):
        return get_json(labs, f"/v1/runs/{run}/history?from=6")["commits"][0]

    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--name", "true", "--steps", 6)
        wait_for_step(labs, 6, "true")
        labs.operate("submit", "--ic", IC, "--name", "spoiled", "--steps", 5)
        wait_for_step(labs, 5, "spoiled")
        labs.operate("pause", "--run", "spoiled")
        spoiled = int(get_json(labs, "/v1/runs")["runs"][1]["id"], 16)
        assert labs.signed_request("a", "/v1/admin/commands", b'{"run": "%d", "set_last_step": 6}' % spoiled).status == 200
        with hostile_leader(labs) as leader:
            commit = leader.commits[-1]
            commit.run, commit.kinetic = spoiled, 2 * commit.kinetic
            leader.commit([commit], history_end=7)
        labs.operate("revoke", "lab", HOSTILE)
        with known_issue("false-steps-outlast-a-revocation"):
            assert commit_of("spoiled")["kinetic"] == commit_of("true")["kinetic"]
