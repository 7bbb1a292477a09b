"""On nearly full disks, the replay of a step that a reader is owed makes the run wait for room."""

import re
import time

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of


def test_a_reader_does_not_make_the_run_wait_for_room(tmp_path):
    def waits():
        return sum(labs.log(name).read_text().count("the run waits for room") for name in "abc")

    with pool_of(tmp_path, "abcd", "--disk", "25MB") as labs:
        refused = labs.operate("submit", "--ic", "merger:n=900000", "--steps", 1900, check=False)
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
        labs.operate("submit", "--ic", f"merger:n={9000 * 97 * room // needed}", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(3)
        labs.servers.pop("d").kill()
        labs.operate("remove", "d", "--force")
        labs.advance(3)
        before, refusals, end = waits(), 0, time.monotonic() + 45
        while time.monotonic() < end and not refusals:
            step = status_of(labs)["step"]
            wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks", 30)
            refusals += b"no room" in labs.request("a", f"/v1/steps/{step}").body
        with known_issue("readers-make-the-run-wait", always=False):
            assert (waits(), refusals) == (before, 0), "the run waits, or the reader is refused, which is no cure"
