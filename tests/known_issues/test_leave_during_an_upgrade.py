"""An upgraded server should be able to leave while the others still run 0.6."""

from support.known_issue import known_issue
from support.snapshot_copies import needs_0_6, pool_of_0_6_with_a_deleted_snapshot, upgrade_and_let_lead


@needs_0_6
def test_an_upgraded_server_leaves_with_a_deleted_runs_snapshot(tmp_path, monkeypatch):
    with pool_of_0_6_with_a_deleted_snapshot(tmp_path, "abcde", monkeypatch) as (labs, (leaver, other)):
        # One upgraded server is then left, and the snapshot needs two.
        upgrade_and_let_lead(labs, {leaver, min(set(labs.servers) - {leaver, other})})
        done = labs.operate("leave", leaver, check=False)
        assert done.returncode == 0 or "must be upgraded" in done.stderr, done.stderr
        with known_issue("leave-is-refused-early-in-an-upgrade"):
            assert done.returncode == 0
