from support.clocks import MINUTE, ConsortiumWithClocks
from support.known_issue import known_issue
from support.program import wait_until


def test_a_leave_that_is_dated_before_its_servers_start_ends_that_server_or_fails(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        labs.clocks.set("operator", -4 * MINUTE)
        done = labs.operate("leave", "d", check=False)
        with known_issue("leave-under-a-slow-clock"):
            wait_until(lambda: done.returncode != 0 or not labs.servers["d"].alive(), "d to exit", 10)
