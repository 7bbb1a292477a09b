"""Damage to a server's metadata log is found, whether the server runs or starts, and is repaired."""

from support.program import wait_until
from support.restores import kill, start
from support.stored_steps import get_json, pool_of, wait_for_step

PAGE = 4096


def log_of(labs, name):
    return max(labs.servers[name].dir.glob("store/witness.*"))


def test_logs_that_rot_while_their_servers_run_are_written_anew(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=200", "--steps", 3)
        digest = wait_for_step(labs, 3)["digest"]
        rotten = [log_of(labs, name) for name in "abc"]
        for log in rotten:
            with open(log, "r+b") as file:
                file.seek(24)  # A newcomer's first record is short, and its padding does not matter.
                file.write(b"rotten")
        wait_until(lambda: not any(log.exists() for log in rotten), "new logs")
        kill(labs, "abc")
        start(labs, "abc")
        assert wait_for_step(labs, 3)["digest"] == digest


def test_a_misplaced_page_costs_no_commit(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=200", "--steps", 30, "--keep-every", 1)
        wait_for_step(labs, 30)
        digest = get_json(labs, "/v1/steps/15")["digest"]
        kill(labs, "c")
        log = bytearray(log_of(labs, "c").read_bytes())
        pages = [at for at in range(PAGE, len(log), PAGE) if bytes.fromhex(digest[:16])[::-1] in log[at:at + PAGE]]
        assert pages
        for at in pages:
            log[at:at + PAGE] = log[at - PAGE:at]
        log_of(labs, "c").write_bytes(log)
        start(labs, "c")
        wait_until(lambda: labs.request_succeeds("c", "/v1/steps/30/sums"), "its return")
        assert labs.request("c", "/v1/steps/15/sums").status != 410
        wait_until(lambda: labs.request_succeeds("c", "/v1/steps/15/sums"), "the step")
