"""Restored servers that have gone on as a second pool must stop at their first contact with the true one."""

import signal
import time

from support.program import wait_until
from support.restores import LACKS, restored_founders, send, start, status_of


def test_a_fork_also_ends_when_the_invitations_of_the_others_have_expired(tmp_path):
    with restored_founders(tmp_path, "ab", "ab", "--expires", "15s", timeout_s=20) as labs:
        time.sleep(15)
        send(labs, "cde", signal.SIGSTOP)
        start(labs, "ab")
        wait_until(lambda: labs.request_succeeds("a", "/v1/admin/config"), "the restored servers to lead", 20)
        send(labs, "cde", signal.SIGCONT)
        time.sleep(15)
        assert any(LACKS in alert for alert in status_of(labs, "c").get("alerts", []))
