"""The cluster configuration should not grow with every run that has ever been deleted."""

from support.stored_steps import get_json, pool_of


def test_deleted_runs_are_forgotten_in_the_end(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        for _ in range(10):
            labs.operate("submit", "--ic", "plummer:n=50", "--steps", 0, "--name", "brief")
            labs.operate("delete", "brief")
        assert len(get_json(labs, "/v1/admin/config")["deletions"]) < 10
