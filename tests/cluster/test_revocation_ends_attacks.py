"""Each test attacks a pool from a hostile lab, revokes the lab, and requires the pool to be whole again."""

import contextlib
import json
import socket
import ssl
import threading
import time

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from floods import id_list
from support import signing
from support.consortium import PEER_PORT
from support.flooding import Flood, Flooding
from support.hostile import (HONEST, HOSTILE, HostileMember, links_to, pb, pool_with_hostile_lab, read_greeting,
                             require_whole_pool, revoke_and_require_recovery, send_greeting, server_id, sign_enrolment,
                             tls_context)
from support.hostile_leader import hostile_leader
from support.program import driftwell, wait_until
from support.stand_in import json_answer, stand_in
from support.stored_steps import get_json, status_of

EPOCH_RANDOM_BITS = 24
EPOCH_BURST, EPOCHS_PER_SECOND = 2**20, 16  # How fast a server lets its promise rise.


@pytest.fixture
def labs(tmp_path):
    """The hostile lab has a member."""
    with pool_with_hostile_lab(tmp_path, enrolled=True) as consortium:
        yield consortium


@pytest.fixture
def invited(tmp_path):
    """The hostile lab has only an invitation."""
    with pool_with_hostile_lab(tmp_path, enrolled=False) as consortium:
        yield consortium


def leader_and_others(labs):
    leader = wait_until(lambda: labs.status().get("leader"), "a leader")
    return leader, [name for name in HONEST if name != leader]


def config_of(labs):
    return get_json(labs, "/v1/admin/config")


def for_seconds(seconds, pause_s=0.1):
    """Gives the time since the start, again and again."""
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < seconds:
        yield elapsed
        time.sleep(pause_s)


def prepare(link, target, count):
    """Has the target promise the epoch with this count to the hostile server."""
    link.poll(target, wait=False, kind="PREPARE", epoch=count << EPOCH_RANDOM_BITS, pre_voted=True,
              origin={"server": server_id(HOSTILE), "address": link.greeting.address})


# ---- Making servers exit ----

@contextlib.contextmanager
def refusing_every_caller(labs, greeting):
    """Listens at the hostile server's address. Gives a list that grows by the name of each server that it refuses."""
    refused = []
    context = tls_context(labs, HOSTILE, ssl.PROTOCOL_TLS_SERVER)
    refusal = pb.Greeting(refusal="go away")
    refusal.MergeFrom(greeting)

    def serve():
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as caller:
                refused.append(read_greeting(caller).name)
                send_greeting(caller, refusal)
                caller.recv(1)

    with socket.create_server((labs.host(HOSTILE), PEER_PORT)) as listener:
        listener.settimeout(0.1)
        threading.Thread(target=serve, daemon=True).start()
        yield refused


def test_servers_that_are_kept_leaderless_and_refused_stay(labs):
    count = int(config_of(labs)["epoch"]) >> EPOCH_RANDOM_BITS
    with HostileMember(labs, HOSTILE, "a") as link:
        greeting = link.greeting
    with refusing_every_caller(labs, greeting) as refused:
        for _ in for_seconds(10, pause_s=0.2):
            count += 100
            for name in HONEST:
                # The link is closed at once, so that the server has to call back.
                with contextlib.suppress(OSError), HostileMember(labs, HOSTILE, name) as link:
                    prepare(link, name, count)
        assert set(refused) == set(HONEST)
    revoke_and_require_recovery(labs)


@pytest.mark.parametrize("order", ["drain", "remove"])
def test_an_old_signed_order_makes_no_server_exit(labs, order):
    with links_to(labs) as links:
        for name, link in links.items():
            body = json.dumps({order: name}).encode()
            # Two minutes is older than the process, but not too old for a request.
            header = signing.authorization(labs.pool, "POST", "/v1/admin/commands", body, age_s=120)
            command = {order: name, "signed_request": {"authorization": header, "body": body}}
            link.send_datagram(pb.Datagram(decommission={"incarnation": link.targets_incarnation(), "command": command}))
            link.send_frame(probe={})
    revoke_and_require_recovery(labs)


# ---- Having servers barred ----

def sign_audit(labs, audit):
    """Signs a dispute with the hostile member's key, as src/cluster/health/audit_signatures.cpp does."""
    key = serialization.load_pem_private_key((labs.folder / f"{HOSTILE}.credentials/server.key").read_bytes(), None)
    numbers = config_of(labs)["pool"], audit.stage, audit.run, audit.step, audit.subject, audit.auditor, 0
    text = f"driftwell audit\n{' '.join(map(str, numbers))}\n".encode() + audit.sample
    point = key.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    audit.sender_signature = point + key.sign(text, ec.ECDSA(hashes.SHA256()))


def forged_audit(labs, stage, subject, auditor):
    return pb.Audit(stage=stage, run=int(config_of(labs)["runs"][0]["id"]), step=1, subject=server_id(subject),
                    auditor=server_id(auditor), sample=b"rubbish")


@pytest.mark.parametrize("stage", ["FIRST", "DISPUTED"])
def test_samples_and_disputes_in_others_names_bar_nobody(labs, stage):
    leader, others = leader_and_others(labs)
    with links_to(labs) as links:
        for subject, auditor in zip(others, others[1:]):
            sender, receiver = (subject, auditor) if stage == "FIRST" else (auditor, leader)
            links[receiver].send_datagram(pb.Datagram(audit=forged_audit(labs, stage, subject, auditor)),
                                          origin=server_id(sender))
        labs.advance(30)
    revoke_and_require_recovery(labs)
    assert status_of(labs)["alerts"] == []


def test_a_member_that_disputes_a_forged_sample_is_barred_itself(labs):
    labs.start(HOSTILE, labs.folder / f"{HOSTILE}.invitation")
    labs.wait_for_members(*HONEST, HOSTILE)
    leader, others = leader_and_others(labs)
    audit = forged_audit(labs, "DISPUTED", others[0], HOSTILE)
    sign_audit(labs, audit)

    def dispute():
        with HostileMember(labs, HOSTILE, leader) as link:
            link.send_datagram(pb.Datagram(audit=audit))
        time.sleep(1)
        return [member["server"]["name"] for member in config_of(labs)["members"] if member.get("barred")]

    barred = wait_until(dispute, "a server to be barred")
    labs.servers.pop(HOSTILE).kill()
    revoke_and_require_recovery(labs)
    assert barred == [HOSTILE] and status_of(labs)["alerts"] == []


# ---- Lesser damage ----

@pytest.mark.parametrize("ahead", [1, 2**60])
def test_latest_cannot_pass_the_newest_step(labs, ahead):
    labs.operate("pause")
    time.sleep(2)  # The steps under way are committed.
    proposal = pb.LatestProposal(run=int(config_of(labs)["runs"][0]["id"]), step=status_of(labs)["step"] + ahead)
    with links_to(labs) as links:
        for name, link in links.items():
            request = pb.TreeRequest(question=proposal.SerializeToString(), nodes=[{"server": server_id(name)}])
            assert link.ask("METHOD_LATEST", request) is not None
    labs.operate("revoke", "lab", HOSTILE)
    wait_until(lambda: labs.request_succeeds("a", "/v1/steps/latest/sums"), "the paused run's latest step", 30)
    labs.operate("resume")
    require_whole_pool(labs)


def test_a_drain_in_another_servers_name_is_undone_and_its_path_is_logged(labs):
    leader, (victim, forwarder, *_) = leader_and_others(labs)
    with HostileMember(labs, HOSTILE, forwarder) as link:
        link.call("METHOD_COMMAND", pb.Request(id=1, command={"drain": victim}), origin=server_id(victim),
                  destination=server_id(leader))
        wait_until(lambda: labs.states().get(victim) not in ("working", "draining", None)
                   or "did not ask to be drained" in labs.log(leader).read_text(), "the victim to be drained")
    revoke_and_require_recovery(labs)
    path = ", forwarded by ".join(f"{name} of the lab {name}" for name in (victim, HOSTILE, forwarder))
    assert f'{{drain: "{victim}"}} came from {path}' in labs.log(leader).read_text()


def test_the_leader_climbs_to_the_promises_of_a_minority(labs):
    victims = leader_and_others(labs)[1][:1]
    ceiling = (int(config_of(labs)["epoch"]) >> EPOCH_RANDOM_BITS) + EPOCH_BURST - 1
    with links_to(labs, victims) as links:
        for elapsed_s in for_seconds(8):
            for name, link in links.items():
                prepare(link, name, ceiling + int(EPOCHS_PER_SECOND * max(elapsed_s - 0.5, 0)))
    revoke_and_require_recovery(labs)
    assert int(config_of(labs)["epoch"]) >> EPOCH_RANDOM_BITS > ceiling


def test_a_seed_that_invents_members_cannot_stop_a_forced_revocation(labs):
    members = [{"name": name, "lab": name, "url": labs.servers[name].url} for name in HONEST]
    members += [{"name": f"x{number}", "lab": HOSTILE, "url": "http://127.0.0.1:1"} for number in range(6)]

    def lie(target):
        return json_answer({"members": members}) if target == "/v1/admin/access" else json_answer({}, 503)

    with stand_in(lie) as url:
        def revoke(*flags):
            return driftwell("revoke", "--pool", url, "lab", HOSTILE, *flags, check=False,
                             env={"DRIFTWELL_KEY": str(labs.pool)})

        refused = revoke()
        assert refused.returncode == 2 and "6 of 11 servers" in refused.stderr
        assert revoke("--force").returncode == 0
    require_whole_pool(labs)


def test_an_invitation_is_only_good_for_joining(invited):
    labs = invited
    leader, others = leader_and_others(labs)
    epoch = config_of(labs)["epoch"]
    with HostileMember(labs, HOSTILE, leader) as link:
        answers = link.poll(leader, kind="PRE_VOTE")
        link.call("METHOD_COMMAND", pb.Request(id=1, command={"drain": others[0]}), origin=server_id(others[0]))
        link.call("METHOD_FAILURE_REPORT", pb.FailureReport(epoch=int(epoch), stuck="no"), origin=server_id(others[1]))
        link.targets_incarnation()
    revoke_and_require_recovery(labs)
    assert answers is None, "it was told the cluster configuration"
    assert "came from" not in "".join(line for line in labs.log(leader).open() if "drain" in line or "stuck" in line)


def test_invented_members_with_awkward_names_are_removed(labs):
    with hostile_leader(labs) as leader:
        for name, state in [("", "JOINING"), ("../a {}\n\0", "ENROLLED"), ("€" * 1000, "ENROLLED")]:
            ghost = leader.config.members.add()
            ghost.CopyFrom(next(member for member in leader.config.members if member.server.name == HOSTILE))
            ghost.state = pb.MemberEntry(state=state).state
            ghost.server.name, ghost.server.address, ghost.server.url = name, "[[:", "file:///dev/zero"
            sign_enrolment(labs, leader.config, ghost)
        leader.commit()
    assert "removed 4 enrolled servers" in labs.operate("revoke", "lab", HOSTILE).stdout
    require_whole_pool(labs)


# ---- With a token ----

def test_a_tokens_floods_pins_and_replays_end_with_it(invited):
    labs = invited
    token = labs.operate("token", "mallory").stdout.strip()
    floods = [Flood("/v1/steps/latest/sums", 6, b"," * 2_400_000), Flood("/v1/history?from=0", 4),
              Flood("/v1/steps/0/particles?format=json", 16, id_list(100_000))]
    newest = status_of(labs)["step"]
    assert labs.request("a", f"/v1/steps/{newest}/pin?seconds=3600", b"", token).status == 200
    for step in range(newest - 40, newest):
        labs.request("b", f"/v1/steps/{step}", token=token)
        labs.request("c", f"/v1/steps/{step}/replay?seconds=3600", b"", token)
    with contextlib.ExitStack() as stack:
        floodings = [stack.enter_context(Flooding(flood, labs.host(name), token)) for flood, name in zip(floods, HONEST)]
        wait_until(lambda: all(each.statuses for each in floodings), "the floods to begin")
        labs.operate("revoke", "token", "mallory")
        require_whole_pool(labs)
        assert all(401 in each.statuses for each in floodings)
    config = config_of(labs)
    assert "mallory" not in [hold.get("owner") for hold in config["retention"].get("holds", [])]
    assert not any(run.get("replay", {}).get("awaited_pins") for run in config["runs"])
