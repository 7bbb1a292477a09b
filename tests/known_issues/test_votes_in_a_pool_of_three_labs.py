"""A pool of up to three labs does not limit the votes of a lab whose invitation states no number."""

import time

from support.known_issue import known_issue
from support.stored_steps import pool_of


def test_a_plain_invitation_gives_no_lab_of_three_half_of_the_votes(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.start("a2", labs.invite("a"))
        deadline = time.monotonic() + 20
        while "a2" not in labs.states() and time.monotonic() < deadline:
            time.sleep(0.2)
        with known_issue("votes-in-a-small-pool", always=False):
            assert "a2" not in labs.states()
