"""A revoked server stays shut out, though it has kept an invitation that has not expired."""

import time

from support.stored_steps import pool_of


def test_a_revoked_machine_does_not_return_under_another_name(tmp_path):
    with pool_of(tmp_path, "abcx") as labs:
        labs.operate("revoke", "server", "x")
        labs.servers.pop("x").kill()
        again = labs.start("y", tmp_path / "x.invitation")
        deadline = time.monotonic() + 20
        while again.alive() and time.monotonic() < deadline:
            assert "y" not in labs.states()
            time.sleep(0.2)
        assert again.wait() == 2 and "ask for a new one" in labs.log("y").read_text()


def test_the_labs_other_members_stay_and_a_new_invitation_works(tmp_path):
    with pool_of(tmp_path, "abcx") as labs:
        old = (tmp_path / "x.invitation").rename(tmp_path / "old.invitation")
        labs.start("w", old)
        labs.wait_for_members(*"abcwx")
        labs.operate("remove", "x")
        labs.servers.pop("x").kill()
        labs.operate("revoke", "server", "x")
        new = labs.invite("x")
        labs.operate("revoke", "server", "x")
        labs.servers["w"].kill()
        labs.servers["w"].start()
        labs.start("z", new)
        assert labs.start("y", old).wait() == 2
        labs.wait_for_members(*"abcwz")
