"""A server that hangs, or is cut off, neither acts nor answers by what it knew before."""

import http.client
import json
import re
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.clocks import HOUR, ConsortiumWithClocks
from support.consortium import HTTP_PORT, Consortium
from support.pool import ask
from support.program import driftwell, wait_until
from support.stored_steps import get_json, pool_of, wait_for_step

IC = "plummer:n=300,seed=1"
VIEW_LASTS_S = 20  # A server that has heard nothing for this long answers no request.


@pytest.fixture
def labs(tmp_path):
    """Three servers. The operator cannot reach c, which is not a seed and names a URL at which nobody listens."""
    with Consortium(tmp_path, "ab") as labs:
        for name, flags in ("a", ["--found"]), ("b", []), ("c", ["--url", f"http://{labs.host('c')}:9"]):
            labs.start(name, labs.invite(name), *flags)
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC, "--name", "x", "--steps", 4, "--keep-every", 2, "--copies", 3)
        wait_for_step(labs, 4)
        yield labs


def hang(labs, name):
    labs.servers[name].signal(signal.SIGSTOP)
    asked = next(other for other in labs.servers if other != name)

    def is_left_out():
        answer = labs.request(asked, "/v1/status")
        states = {server["name"]: server["state"] for server in json.loads(answer.body).get("servers", [])}
        return states.get(name) == "down"

    wait_until(is_left_out, f"{name} to be left out")


def wake_alone(labs, name):
    for other, server in labs.servers.items():
        if other != name:
            server.signal(signal.SIGSTOP)
    labs.servers[name].signal(signal.SIGCONT)


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_late_release_ends_no_newer_pin(labs, hangs_up):
    # A pin needs all of its copies, and only two machines will be up.
    labs.operate("submit", "--ic", IC, "--name", "y", "--steps", 4, "--keep-every", 2)
    wait_for_step(labs, 4, "y")
    path = "/v1/steps/2/pin"

    def insist(method):
        wait_until(lambda: ask(labs.servers["a"].url + path, labs.token, None, 30, method).status == 200, method)

    insist("POST")
    labs.servers["c"].signal(signal.SIGSTOP)
    late = http.client.HTTPConnection(urllib.parse.urlsplit(labs.servers["c"].url).netloc, timeout=60)
    late.request("DELETE", path, headers={"Authorization": f"Bearer {labs.token}"})
    if hangs_up:
        late.close()
    insist("DELETE")
    insist("POST")
    labs.servers["c"].signal(signal.SIGCONT)
    if not hangs_up:
        assert late.getresponse().status == 503
    labs.wait_for_members(*"abc")
    # A command of c's own, which reaches the leader after any that c had left to send.
    wait_until(lambda: labs.request("c", "/v1/steps/4/pin", b"").status == 200, "c to pin another step")
    assert [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]] == [2, 4]


def test_what_the_commands_confirm_holds_on_a_server_that_they_cannot_reach(labs):
    old = labs.operate("token", "mallory").stdout.strip()
    wait_until(lambda: labs.request("c", "/v1/status", token=old).status == 200, "c to know the token")
    hang(labs, "c")
    labs.operate("revoke", "token", "mallory")
    new = labs.operate("token", "ada").stdout.strip()
    wake_alone(labs, "c")

    assert labs.request("c", "/v1/status", token=new).status == 503
    for route in "status", "history", "record", "runs", "steps", "steps/2/particles", "steps/4/download", "snapshots":
        assert labs.request("c", f"/v1/{route}", token=old).status in (401, 503), route
    assert b"driftwell_step " not in labs.request("c", "/metrics", token=old).body
    wait_until(lambda: b"majority" in labs.request("c", "/v1/status").body, "c to say what it waits for")


def test_a_token_is_revoked_although_the_first_server_never_knew_it(tmp_path):
    with pool_of(tmp_path, "abc") as labs, ThreadPoolExecutor() as threads:
        a, b, c = labs.servers.values()
        a.kill()
        token = labs.operate("token", "ada").stdout.strip()
        b.signal(signal.SIGSTOP), c.signal(signal.SIGSTOP)
        a.start()
        wait_until(lambda: labs.request_succeeds("a", "/"), "a to listen")
        revocation = threads.submit(labs.operate, "revoke", "token", "ada")
        wait([revocation], timeout=2)  # Time for the command to ask a.
        b.signal(signal.SIGCONT), c.signal(signal.SIGCONT)
        revocation.result()
        assert [labs.request(name, "/v1/status", token=token).status for name in "abc"] == [401] * 3


def test_no_command_passes_an_old_view_off_as_the_pools(labs):
    wait_until(lambda: labs.request("c", "/v1/runs/x/steps/4").status == 200, "c to know the run")
    hang(labs, "c")
    labs.operate("submit", "--ic", "plummer:n=500,seed=2", "--name", "x", "--replace", "--steps", 6)
    wait_for_step(labs, 6)
    wake_alone(labs, "c")
    for route in "record", "steps", "steps/newest", "steps/newest/download":
        assert labs.request("c", f"/v1/runs/x/{route}").status == 503, route

    for server in labs.servers.values():
        server.signal(signal.SIGCONT)
    record = driftwell("record", "--from", labs.servers["c"].url, "--run", "x", env={"DRIFTWELL_TOKEN": labs.token})
    assert json.loads(record.stdout)["n"] == 500


@pytest.mark.parametrize("case", ["has_the_url_of_another", "was_just_removed"])
def test_a_revocation_waits_for_a_server_that_only_seems_to_need_no_telling(tmp_path, case):
    with Consortium(tmp_path, "ab") as labs:
        url = f"http://{labs.host('a' if case == 'has_the_url_of_another' else 'd')}:{HTTP_PORT}"
        for name, flags in ("a", ["--found"]), ("b", []), ("c", []), ("d", ["--url", url]):
            labs.start(name, labs.invite(name), *flags)
        labs.wait_for_members(*"abcd")
        token = labs.operate("token", "mallory").stdout.strip()
        wait_until(lambda: labs.request("d", "/v1/status", token=token).status == 200, "d to know the token")
        hung_at = time.monotonic()
        hang(labs, "d")
        if case == "was_just_removed":
            labs.operate("remove", "d")
        labs.operate("revoke", "token", "mallory")
        assert time.monotonic() - hung_at >= VIEW_LASTS_S
        for name in "abc":
            labs.servers[name].kill()
        labs.servers["d"].signal(signal.SIGCONT)
        try:
            assert labs.request("d", "/v1/status", token=token).status in (401, 503)
        except OSError:  # The news of its removal was waiting in its socket, and it stopped before it could refuse.
            assert case == "was_just_removed" and labs.servers["d"].wait() == 0


def test_a_machine_that_wakes_from_a_suspend_knows_that_its_view_is_old(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abc")
        wait_until(lambda: labs.request("c", "/v1/status").status == 200, "c to answer")
        labs.servers["c"].signal(signal.SIGSTOP)
        labs.clocks.pretend_suspend("c", HOUR)
        wake_alone(labs, "c")
        assert labs.request("c", "/v1/status").status == 503

        for server in labs.servers.values():
            server.signal(signal.SIGCONT)
        wait_until(lambda: labs.request("c", "/v1/status").status == 200, "c to catch up")


def test_the_status_command_says_what_a_pool_without_a_majority_waits_for(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.servers["b"].kill()
        labs.servers["c"].signal(signal.SIGSTOP)
        wait_until(lambda: labs.request("a", "/v1/status").status == 503, "a to give up its view")
        last_line = driftwell("status", "--from", labs.pool, check=False).stderr.splitlines()[-1]
        assert "majority" in last_line


def test_a_local_run_goes_on_saying_what_it_waits_for(start_pool):
    pool = start_pool("--ic", IC, "--servers", 3, "--labs", 3)
    survivor, *others = pool.servers
    for server in others:
        server.kill()
    wait_until(lambda: pool.request("/v1/status", survivor).status == 503, "the survivor to give up its view")
    told = re.compile(r"the run waits: .*out of touch.*majority")
    wait_until(lambda: told.search(pool.log.read_text()), "the run to pass on the survivor's reason", 60)
