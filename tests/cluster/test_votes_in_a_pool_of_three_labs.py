"""Even in a small pool, a lab whose invitation states no number does not come to have half of the votes."""

import time

import pytest

from support.stored_steps import pool_of


@pytest.mark.parametrize("names, eager, others", [("abc", "a2", ["b2"]), ("ab", "b2", ["a2", "a3"])])
def test_a_plain_invitation_gives_no_lab_half_of_the_votes(tmp_path, names, eager, others):
    with pool_of(tmp_path, names) as labs:
        labs.start(eager, labs.invite(eager[0]))
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            assert eager not in labs.states()
            time.sleep(0.2)
        for name in others:
            labs.start(name, tmp_path / f"{name[0]}.invitation")
        labs.wait_for_members(*names, eager, *others)
