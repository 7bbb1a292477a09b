"""An order to leave ends the process that its author saw, whatever the author's clock says, and no other."""

import json
import time

from support.clocks import MINUTE, ConsortiumWithClocks
from support.pool import ask
from support.program import wait_until
from support.signing import authorization


def test_a_leave_that_is_dated_before_its_servers_start_ends_that_server(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        labs.clocks.set("operator", -4 * MINUTE)
        labs.operate("leave", "d")
        wait_until(lambda: not labs.servers["d"].alive(), "d to exit", 10)


def status_of(labs, name):
    servers = wait_until(labs.status, "a status")["servers"]
    return next(server for server in servers if server["name"] == name)


def held_back_until_d_has_restarted(labs, names_process):
    """The answer to such an order."""
    process = wait_until(lambda: status_of(labs, "d")["process"], "the process of d")
    body = json.dumps({"drain": "d", "run": str(int(process, 16) if names_process else 0)}).encode()
    header = authorization(labs.pool, "POST", "/v1/admin/commands", body)
    time.sleep(5)  # Dates are known only to a few seconds.
    labs.restart("d")
    wait_until(lambda: (now := status_of(labs, "d"))["state"] == "idle" and now["process"] != process, "d to rejoin")
    return ask(labs.servers["a"].url + "/v1/admin/commands", None, body, 60, authorization=header)


def test_a_late_order_for_an_earlier_process_is_refused(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        answer = held_back_until_d_has_restarted(labs, names_process=True)
        assert answer.status == 409 and b"started again" in answer.body
        assert labs.servers["d"].alive()


def test_a_server_that_declines_a_late_order_of_an_older_program_works_again(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        held_back_until_d_has_restarted(labs, names_process=False)
        wait_until(lambda: "told to leave, but stays" in labs.log("d").read_text(), "d to decline")
        time.sleep(1)  # A status may be that old.
        wait_until(lambda: status_of(labs, "d")["state"] == "idle", "d to take part again", 30)
