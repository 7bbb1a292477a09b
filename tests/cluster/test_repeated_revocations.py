"""A revocation marks steps only for a member that no earlier one has shut out."""

import pytest

from support.stored_steps import get_json, pool_of, wait_for_step


@pytest.mark.parametrize("first, second", [("server", "lab"), ("lab", "server")])
def test_a_member_that_is_revoked_again_under_another_title_marks_no_later_step(first, second, tmp_path):
    def compute(name):
        labs.operate("submit", "--ic", "plummer:n=100", "--name", name, "--steps", 3)
        wait_for_step(labs, 3, name)

    with pool_of(tmp_path, "abcd") as labs:
        compute("old")
        labs.operate("revoke", first, "d")
        labs.servers.pop("d").kill()
        compute("new")
        labs.operate("revoke", second, "d")
        assert [run["name"] for run in get_json(labs, "/v1/runs?current=1")["runs"] if run["unconfirmed"]] == ["old"]
