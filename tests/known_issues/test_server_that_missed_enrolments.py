"""A majority of the members should go on, even if one of them was away while the others joined."""

import contextlib
import time

from support.program import wait_until
from support.stored_steps import pool_of


def test_it_forms_a_majority_with_members_whose_invitations_have_expired_since(tmp_path):
    lifetime_s = 15
    with pool_of(tmp_path, "abc") as labs:
        labs.servers["c"].kill()
        for name in "def":
            labs.start(name, labs.invite(name, "--expires", f"{lifetime_s}s"))
        deadline = time.monotonic() + lifetime_s
        wait_until(lambda: [labs.states().get(name) for name in "def"] == ["idle"] * 3, "the newcomers")
        time.sleep(max(0, deadline + 1 - time.monotonic()))
        for name in "ab":
            labs.servers.pop(name).kill()
        labs.servers["c"].start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: labs.states().get("c") == "idle", "c to take part", 30)
        assert labs.states().get("c") == "idle"
