"""An order acts once, on the thing that its author saw. See journal/bugs/closed/retried-command-acted-twice.md."""

import json
import time

import pytest

from support.program import wait_until
from support.relay import command_through, losing_first_reply
from support.runs import Runs
from support.signing import signed_request
from support.stored_steps import pool_of, status_of


@pytest.fixture
def runs(start_pool):
    return Runs(start_pool("--ic", "plummer:n=200", "--name", "first", "--steps", 1, "--stay"))


def through(runs, handle, *command):
    return command_through(runs.pool.servers[0].url, runs.pool.dir, handle, *command)


def with_a_lost_reply(runs, meanwhile, *command):
    def later():
        time.sleep(1.1)  # Orders of one second have one serial number.
        meanwhile()
        time.sleep(1.1)

    handle = losing_first_reply(later)
    done = through(runs, handle, *command)
    handle.check()
    assert done.returncode == 0, done.stderr
    return done


def submit(runs, name, *flags):
    return runs.operate("submit", "--ic", "plummer:n=200", "--name", name, *flags)


def test_a_repeated_pause_leaves_a_later_resume_alone(runs):
    submit(runs, "job")
    with_a_lost_reply(runs, lambda: runs.operate("resume", "--run", "job"), "pause", "--run", "job")
    assert runs.listed()["job"]["state"] == "running"


@pytest.mark.parametrize("has_arrived", [True, False])
def test_a_late_stop_brings_no_replaced_run_back(runs, has_arrived):
    submit(runs, "job")
    old = runs.listed()["job"]["id"]

    def replace():
        submit(runs, "job", "--steps", 2, "--replace", "--run", "job")
        wait_until(lambda: runs.ask(old, "status").status != 200, "the old run to go")

    if has_arrived:
        with_a_lost_reply(runs, replace, "stop", "--run", "job")
    else:
        replace()
        time.sleep(1.1)
        order = json.dumps({"run": str(int(old, 16)), "set_state": "STOPPED"}).encode()
        assert signed_request(runs.pool.dir, runs.pool.servers[0].url + "/v1/admin/commands", order).status == 409
    assert old not in [run["id"] for run in runs.get("", "runs?current=1")["runs"]]
    runs.operate("resume", "--run", old)
    assert runs.get("job", "status?current=1")["run"]["id"] == old


def test_a_repeated_submission_revives_no_deleted_run(runs):
    def delete():
        runs.wait_for("typo")
        runs.operate("delete", "typo")
        time.sleep(3)
        runs.operate("delete", "first")

    submit(runs, "other", "--steps", 1)
    done = with_a_lost_reply(runs, delete, "submit", "--ic", "plummer:n=200", "--steps", 1, "--name", "typo")
    assert "Run typo is added" in done.stderr and set(runs.listed()) == {"other"}


def test_an_attempt_that_arrives_after_a_refusal_is_refused_too(runs):
    held = []

    def hold_first(request, forward):
        if not request.startswith(b"POST") or held:
            return forward()
        held.append(forward)
        submit(runs, "job", "--steps", 1)
        return b""

    done = through(runs, hold_first, "submit", "--ic", "plummer:n=300", "--steps", 1, "--name", "job")
    assert done.returncode == 2 and "named job already" in done.stderr
    runs.wait_for("job")
    runs.operate("delete", "job")
    assert b" 409 " in held[0]()[:15]
    assert "job" not in runs.listed()


def test_a_repeated_pardon_lifts_no_later_bar(runs):
    """The bar on a server that is no member is a note, which the operator can write too."""
    url = runs.pool.servers[0].url + "/v1/admin/commands"

    def bar():
        note = {"note": {"key": "barred/ghost", "value": "eA=="}}
        assert signed_request(runs.pool.dir, url, json.dumps(note).encode()).status == 200

    bar()
    with_a_lost_reply(runs, bar, "pardon", "ghost")
    config = signed_request(runs.pool.dir, runs.pool.servers[0].url + "/v1/admin/config?current=1")
    assert "barred/ghost" in json.loads(config.body)["notes"]


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_repeated_leave_ends_no_restarted_server(tmp_path, leader_dies):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", "plummer:n=100")
        labs.advance()
        leader = labs.servers[status_of(labs)["leader"]]
        gateway, leaver = [server for server in labs.servers.values() if server is not leader][-2:]

        def restart():
            if leader_dies:
                leader.kill()
                leader.start()
                leaver.kill()
            else:
                assert leaver.wait() == 0
            leaver.start()
            labs.wait_for_members(*"abcde")

        handle = losing_first_reply(restart)
        done = command_through(gateway.url, labs.pool, handle, "leave", leaver.name)
        handle.check()
        assert done.returncode == 0, done.stderr
        time.sleep(2)
        assert leaver.alive() and labs.states()[leaver.name] in ("working", "idle")


@pytest.mark.parametrize("other", [("revoke", "token", "vera"), ("token", "vera", "--cores", 2)])
def test_a_change_of_limits_undoes_no_command_that_came_in_between(runs, tmp_path, other):
    runs.operate("token", "vera", "--submitter", "--out", tmp_path / "vera")

    def overtake(request, forward):
        reply = forward()
        if b"current=1" in request.partition(b"\r\n")[0]:
            runs.operate(*other)
        return reply

    done = through(runs, overtake, "token", "vera", "--cores", 4)
    assert done.returncode == 2 and "came in between" in done.stderr
    status = runs.pool.request("/v1/runs", token=(tmp_path / "vera").read_text().strip()).status
    assert status == (401 if other[0] == "revoke" else 200)


def test_of_two_overlapping_tokens_the_first_stays_valid(runs):
    tokens = []

    def overtake(request, forward):
        reply = forward()
        if b"current=1" in request.partition(b"\r\n")[0]:
            tokens.append(runs.operate("token", "ada").stdout.strip())
        return reply

    assert through(runs, overtake, "token", "ada").returncode == 2
    assert runs.pool.request("/v1/runs", token=tokens[0]).status == 200


def test_a_refused_departure_is_not_confirmed_while_its_refusal_is_committed(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--stay"))
    for command in 10 * ("leave", "remove"):
        done = runs.operate(command, "typo", check=False)
        assert done.returncode == 2 and "no server is named typo" in done.stderr
