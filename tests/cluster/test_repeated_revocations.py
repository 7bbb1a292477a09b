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


@pytest.mark.parametrize("first, second, returns",
                         [("lab", "lab", False), ("server", "lab", False), ("lab", "lab", True)])
def test_a_revocation_after_an_undo_marks_later_steps_only_if_the_member_was_back(first, second, returns, tmp_path):
    def compute(name):
        labs.operate("submit", "--ic", "plummer:n=100", "--name", name, "--steps", 3)
        wait_for_step(labs, 3, name)

    with pool_of(tmp_path, "abcd") as labs:
        compute("old")
        labs.operate("revoke", first, "d")
        labs.servers.pop("d").kill()
        labs.operate("revoke", first, "d", "--undo")
        if returns:
            labs.start("e", labs.invite("d"))
            labs.wait_for_members(*"abce")
        compute("new")
        if returns:
            labs.operate("leave", "e")
            labs.servers.pop("e").kill()
        labs.operate("revoke", second, "d")
        marked = [run["name"] for run in get_json(labs, "/v1/runs?current=1")["runs"] if run["unconfirmed"]]
        assert marked == ["old", "new"][:1 + returns]
