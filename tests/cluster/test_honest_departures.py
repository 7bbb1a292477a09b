"""No command claims a handover that did not happen, and no finished work holds one up."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from support.program import driftwell, wait_until
from support.stored_steps import get_json, pool_of, status_of, survives_loss_of_any, wait_for_step

IC = "--ic", "plummer:n=300"


def test_a_second_sigterm_does_not_end_a_handover(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", *IC, "--steps", 10, "--keep-every", 5)
        wait_for_step(labs, 10)
        leader = labs.servers[status_of(labs)["leader"]]
        name = next(name for name in "dc" if name != leader.name)
        leader.signal(signal.SIGSTOP)  # So that the handover cannot end before the second signal.
        labs.servers[name].signal(signal.SIGTERM)
        wait_until(lambda: "handing this server's work over" in labs.log(name).read_text(), "the handover to begin")
        labs.servers[name].signal(signal.SIGTERM)
        leader.signal(signal.SIGCONT)
        assert labs.servers[name].wait() == 0
        assert "stopping: its work is handed over\n" in labs.log(name).read_text()


def test_leave_fails_if_the_server_stops_without_a_handover(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *IC, "--steps", 10)
        wait_for_step(labs, 10)
        driftwell("leave", "--dir", tmp_path / "c")
        done = driftwell("leave", "--dir", tmp_path / "b", check=False)
        assert done.returncode == 1 and "stopped without a whole handover" in done.stderr
        assert labs.servers["b"].wait() == 0


def test_leave_makes_the_copies_of_a_server_that_its_owner_has_stopped(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", *IC, "--steps", 10, "--keep-every", 5)
        wait_for_step(labs, 10)
        driftwell("leave", "--dir", tmp_path / "d", "--restart")
        labs.operate("leave", "d")
        assert survives_loss_of_any(1, [labs.servers[name] for name in "abc"], [5, 10])


def test_leave_goes_on_if_its_server_restarts_meanwhile(tmp_path):
    with pool_of(tmp_path, "abcd") as labs, ThreadPoolExecutor() as threads:
        labs.operate("submit", *IC, "--steps", 10, "--keep-every", 5)
        wait_for_step(labs, 10)
        labs.servers["d"].kill()
        leaving = threads.submit(labs.operate, "leave", "d")
        wait_until(lambda: any('drain: "d"' in labs.log(name).read_text() for name in "abc"), "the order")
        labs.servers["d"].start()
        leaving.result()
        assert survives_loss_of_any(1, [labs.servers[name] for name in "abc"], [5, 10])


def test_a_pin_on_the_last_step_of_a_series_does_not_hold_up_a_removal(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *IC, "--steps", 60, "--copies", 3)
        wait_for_step(labs, 60)
        wait_until(lambda: get_json(labs, "/v1/steps")["oldest"] == 60, "the recent steps to expire")
        order = wait_until(lambda: (answer := labs.request("a", "/v1/series?query=sums&from=20&to=50&every=10", b""))
                           .status == 202 and answer, "the order")
        series = f"/v1/series/{json.loads(order.body)['id']}"
        wait_until(lambda: labs.request_succeeds("a", series), "the series")
        wait_until(lambda: labs.request("a", "/v1/steps/50/replay?seconds=3600", b"").status in (200, 202), "the pin")
        wait_until(lambda: labs.request_succeeds("a", "/v1/steps/50"), "the replay")
        driftwell("remove", "--pool", labs.pool, "c", timeout_s=60)


def test_a_server_is_told_to_leave_at_its_own_url(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", *IC, "--steps", 10)
        wait_for_step(labs, 10)
        leaver = labs.servers[max(set(labs.servers) - {status_of(labs)["leader"]})]
        driftwell("leave", leaver.name, "--pool", leaver.url, env={"DRIFTWELL_KEY": str(labs.pool)})
        assert leaver.wait() == 0
