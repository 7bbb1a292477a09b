"""Only an operator's key controls a pool, no secret of the operator's reaches a server, and revocation needs no leader."""

import contextlib
import hashlib
import http.server
import json
import re
import signal
import threading

import pytest

from support import signing
from support.addresses import reserve_port
from support.consortium import Consortium
from support.hostile import HostileMember, encode, quoted
from support.pool import ask
from support.program import driftwell, wait_until

IC = "plummer:n=2000,seed=5"
COMMANDS = "/v1/admin/commands"
PAUSE = b'{"set_state": "PAUSED"}'


@pytest.fixture
def labs(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as consortium:
        for name in "abc":
            consortium.start(name, consortium.invite(name), *(["--found"] if name == "a" else []))
        consortium.wait_for_members(*"abc")
        yield consortium


@pytest.fixture
def running(labs):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    return labs


@contextlib.contextmanager
def eavesdropper():
    """A web server that refuses everything. Gives its port, and the (target, headers, body) of what it was sent."""
    heard = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            heard.append((self.path, self.headers, self.rfile.read(int(self.headers.get("Content-Length", 0)))))
            self.send_error(400)
        do_GET = do_POST

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port, heard
        finally:
            server.shutdown()


def upload_a_file(labs):
    file = labs.folder / "ic.hdf5"
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", file)
    done = labs.operate("submit", "--ic", file, "--softening", 0.05, "--dt", 0.01, "--G", 43007.1,
                        "--scratch", labs.folder)
    labs.advance()
    return done


def run_state(labs):
    return labs.status()["run"]["state"]


def send(labs, name, target, body, authorization):
    return ask(labs.servers[name].url + target, None, body, 30, authorization=authorization)


def test_a_lab_that_names_any_url_learns_nothing_that_it_can_use(labs):
    with eavesdropper() as (port, heard):
        labs.start("d", labs.invite("d"), "--url", f"http://127.0.0.1:{port}")
        labs.wait_for_members(*"abcd")
        upload_a_file(labs)
        labs.operate("token", "ada")
        labs.operate("revoke", "token", "ada")
    assert heard
    for target, headers, body in heard:
        assert labs.token not in str(headers)
        stolen = headers["Authorization"]
        assert send(labs, "a", COMMANDS, PAUSE, stolen).status == 401
        assert send(labs, "a", "/v1/status", None, stolen).status == 401
        assert send(labs, "a", target, body + b"x", stolen).status == 401
    assert run_state(labs) == "running"


def test_nothing_is_sent_over_plain_http_off_loopback(labs):
    with eavesdropper() as (port, heard):
        # This address is not a loopback address, but Linux sends it to this machine all the same.
        labs.start("d", labs.invite("d"), "--url", f"http://0.0.0.0:{port}")
        labs.wait_for_members(*"abcd")
        done = upload_a_file(labs)
    assert not heard
    assert "does not use https" in done.stderr


def test_an_upload_and_an_export_pass_over_https_only_with_the_pools_certificate(labs, tmp_path):
    port = reserve_port()
    labs.start("d", labs.invite("d"), "--listen", f"0.0.0.0:{port}")
    labs.wait_for_members(*"abcd")
    assert "passing over" not in upload_a_file(labs).stderr

    def export(authority):
        environment = {"DRIFTWELL_KEY": str(labs.pool), "DRIFTWELL_CA": str(authority / "keys/pool.pem")}
        return driftwell("export", "--from", f"https://{labs.host('d')}:{port}", "--out", tmp_path / "out.hdf5",
                         env=environment, check=False)

    driftwell("found", "--pool", tmp_path / "other", "--seed", "127.0.0.1")
    assert "certificate" in export(tmp_path / "other").stderr
    assert export(labs.pool).returncode == 0


def test_a_command_needs_a_fresh_signature_of_this_pool_over_that_very_command(running, tmp_path):
    labs = running
    assert labs.request("a", COMMANDS, PAUSE).status == 403
    driftwell("found", "--pool", tmp_path / "other", "--seed", "127.0.0.1")
    for wrong in [signing.authorization(tmp_path / "other", "POST", COMMANDS, PAUSE),
                  signing.authorization(labs.pool, "POST", COMMANDS, b'{"set_state": "RUNNING"}'),
                  signing.authorization(labs.pool, "POST", "/v1/admin/slices", PAUSE),
                  signing.authorization(labs.pool, "POST", COMMANDS, PAUSE, age_s=360),
                  signing.authorization(labs.pool, "POST", COMMANDS, PAUSE, age_s=-360),
                  "Signed @pool", "Signed @pool 1 2 3 4", "Signed founder 1 2 3 44"]:
        assert send(labs, "a", COMMANDS, PAUSE, wrong).status == 401, wrong
    assert run_state(labs) == "running"

    right = signing.authorization(labs.pool, "POST", COMMANDS, PAUSE)
    assert send(labs, "a", COMMANDS, PAUSE, right).status == 200
    wait_until(lambda: run_state(labs) == "paused", "the pause")
    assert send(labs, "a", COMMANDS, PAUSE, right).status == 401


def test_a_second_operator_controls_runs_with_a_key_until_it_is_revoked(running):
    labs = running
    file = labs.folder / "grace"
    labs.operate("token", "grace", "--operator", "--out", file)
    token = file.read_text().strip()
    wait_until(lambda: labs.request("b", "/v1/admin/config", token=token).status == 200, "the token to spread")

    def as_grace(*command, **environment):
        return driftwell(*command, "--pool", labs.servers["b"].url, env=environment, check=False)

    refused = as_grace("pause", DRIFTWELL_TOKEN=token)
    assert refused.returncode == 2 and "DRIFTWELL_KEY" in refused.stderr
    assert as_grace("pause", DRIFTWELL_KEY=f"{file}.key").returncode == 0
    wait_until(lambda: run_state(labs) == "paused", "the pause")
    assert "the operator grace" in labs.log("b").read_text()
    assert as_grace("revoke", "token", "founder", DRIFTWELL_KEY=f"{file}.key").returncode == 2

    labs.operate("revoke", "token", "grace")
    assert as_grace("resume", DRIFTWELL_KEY=f"{file}.key").returncode == 2
    assert as_grace("resume", DRIFTWELL_KEY=str(labs.pool)).returncode == 0


def test_the_pools_key_restores_control_without_any_token(running):
    labs = running
    old = labs.token
    (labs.pool / "token").unlink()
    labs.operate("revoke", "token", "founder")
    assert [labs.request(name, "/v1/status").status for name in "abc"] == [401] * 3
    labs.token = labs.operate("token", "founder").stdout.strip()
    labs.advance()
    assert labs.request("a", "/v1/status", token=old).status == 401


def test_a_revocation_needs_no_leader_survives_a_restart_and_spreads(labs):
    token = labs.operate("token", "ada").stdout.strip()
    for name in "abc":
        wait_until(lambda: labs.request(name, "/v1/status", token=token).status == 200, "the token to spread")
    for name in "bc":
        labs.servers[name].kill()
    done = labs.operate("revoke", "token", "ada", check=False)
    assert done.returncode == 1 and "in force on 1 of 3 servers" in done.stderr

    def is_refused(name):
        with contextlib.suppress(OSError):
            return labs.request(name, "/v1/status", token=token).status == 401
        return False

    assert labs.request("a", "/metrics", token=token).status in (401, 503)
    labs.servers["a"].kill()
    for name in "abc":
        labs.servers[name].start()
    for name in "abc":
        wait_until(lambda: is_refused(name), f"{name} to refuse the token")


def test_a_leader_that_does_not_answer_can_be_revoked(running):
    labs = running
    leader = labs.status()["leader"]
    others = [name for name in "abc" if name != leader]
    labs.servers[leader].signal(signal.SIGSTOP)
    driftwell("revoke", "server", leader, "--pool", labs.servers[others[0]].url, env={"DRIFTWELL_KEY": str(labs.pool)})
    labs.servers[leader].signal(signal.SIGCONT)
    assert labs.servers.pop(leader).wait() in (0, 2)
    labs.wait_for_members(*others)
    labs.advance()


def test_a_member_cannot_give_the_leader_an_order_or_repeat_one(labs):
    labs.start("d", labs.invite("d"))
    labs.start("e", labs.invite("e"))
    labs.wait_for_members(*"abcde")
    labs.operate("submit", "--ic", IC)
    labs.advance()

    # The hostile server is sent a genuine command, which is later undone. Then the leader changes.
    first_leader = labs.status()["leader"]
    hostile = next(name for name in "de" if name != first_leader)
    signature = signing.authorization(labs.pool, "POST", COMMANDS, PAUSE)
    assert send(labs, hostile, COMMANDS, PAUSE, signature).status == 200
    labs.operate("resume")
    for name in first_leader, hostile:
        labs.servers.pop(name).kill()
    leader = wait_until(lambda: {labs.status().get("leader")} & set(labs.servers), "another leader").pop()
    labs.advance()

    genuine = f"signed_request {{ authorization: {quoted(signature.encode())} body: {quoted(PAUSE)} }}"
    forged_token = quoted(b"o" + hashlib.sha256(b"mallory.00").digest())
    attacks = [(f'note {{ key: "token/mallory" value: {forged_token} }}', "has not signed that record"),
               ('note { key: "token/founder" }', "has not signed that record"),
               ("set_state: STOPPED", "not signed with an operator's key"),
               (f'remove: "{leader}"', "not signed with an operator's key"),
               (f"set_state: STOPPED {genuine}", "not the command that was signed"),
               (f"set_state: PAUSED {genuine}", "has been used before")]
    with HostileMember(labs, hostile, leader) as member:
        for number, (command, reason) in enumerate(attacks, 1):
            logged = len(labs.log(leader).read_text())
            member.call("METHOD_COMMAND", encode("Request", f"id: {number} command {{ {command} }}"))
            wait_until(lambda: re.search(f"{hostile} of the lab {hostile}.*{reason}",
                                         labs.log(leader).read_text()[logged:]), f"the leader to refuse {command}")
    labs.advance()
    assert run_state(labs) == "running"
    assert labs.request(leader, "/v1/status", token="mallory.00").status == 401
    assert f"the operator @pool asks for {{set_state: PAUSED}}, through {hostile}" in labs.log(first_leader).read_text()


def test_a_lab_cannot_enrol_more_servers_than_its_invitation_allows(labs):
    invitation = labs.invite("west", "--servers", 2)
    for name in "de":
        labs.start(name, invitation)
    labs.wait_for_members(*"abcde")
    surplus = labs.start("f", invitation)
    assert surplus.wait() == 2 and "already has the 2 servers" in labs.log("f").read_text()

    labs.operate("remove", "d")
    surplus.start()
    labs.wait_for_members(*"abcef")


def test_pins_end_with_their_token(running):
    labs = running
    token = labs.operate("token", "ada").stdout.strip()
    wait_until(lambda: labs.request("a", "/v1/steps/latest/pin?seconds=3600", b"", token).status == 200, "a pin")

    def owners():
        return [hold.get("owner") for hold in json.loads(labs.request("a", "/v1/admin/config").body)["retention"].get("holds", [])]

    wait_until(lambda: "ada" in owners(), "the pin to be listed")
    labs.operate("revoke", "token", "ada")
    wait_until(lambda: "ada" not in owners(), "the pin to end")
