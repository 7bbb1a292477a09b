"""A member that has been broken into can neither make servers exit, nor use up the generations, nor have an honest one barred."""

import contextlib

import pytest

from support.consortium import Consortium
from support.hostile import HostileMember, server_id
from support.program import wait_until

HONEST = "abcd"
LAST_GENERATION = 2**64 - 1


@pytest.fixture
def attacked(tmp_path):
    """A running pool, and a link to each of its honest servers under the key of a fifth member."""
    with Consortium(tmp_path, [*HONEST, "e"]) as labs, contextlib.ExitStack() as stack:
        for name in *HONEST, "e":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*HONEST, "e")
        labs.operate("submit", "--ic", "plummer:n=2000,seed=5")
        labs.advance()
        labs.servers.pop("e").kill()
        labs.advance(10)
        yield labs, {name: stack.enter_context(HostileMember(labs, "e", name)) for name in HONEST}


def assert_unharmed(labs, links):
    for link in links.values():
        link.targets_incarnation()  # Its answer shows that the server has read all that was sent before.
    labs.advance(20)
    wait_until(lambda: {labs.states().get(name) for name in HONEST} <= {"working", "idle"}, "the honest servers to work")
    assert all(labs.servers[name].alive() for name in HONEST)


def test_no_server_exits_on_its_word(attacked):
    labs, links = attacked
    for name, link in links.items():
        incarnation = link.targets_incarnation()
        for order in "", "refused: true", f'command {{ remove: "{name}" }}', f'command {{ drain: "{name}" }}':
            link.send_datagram(f'decommission {{ incarnation: {incarnation} why: "I say so" {order} }}')
    assert_unharmed(labs, links)


def test_it_cannot_use_up_the_generations(attacked):
    labs, links = attacked
    for name, link in links.items():
        for kind in "PRE_VOTE", "FENCE":
            link.poll(name, wait=False, kind=kind, generation=LAST_GENERATION)
        link.poll(name, wait=False, kind="OPEN", generation=LAST_GENERATION - 1, epoch=LAST_GENERATION)
        link.send_round(name, head=link.head(LAST_GENERATION))
        link.send_datagram(f'join_request {{ node_status {{ server {{ name: "e" lab: "e" }} promised: {LAST_GENERATION} }} }}')
    assert_unharmed(labs, links)

    # An election must still be possible.
    leader = labs.status()["leader"]
    labs.servers.pop(leader).kill()
    wait_until(lambda: {labs.status().get("leader")} & set(labs.servers), "another leader")
    labs.advance()

    # So must a restore.
    for server in labs.servers.values():
        server.kill()
    for name in HONEST:
        labs.start(name, labs.folder / f"{name}.invitation")
    labs.advance()


def test_it_cannot_have_an_honest_server_barred(attacked):
    labs, links = attacked
    for link in links.values():
        for stage in "REJECTED", "UPHELD":
            link.send_datagram(f'audit {{ stage: {stage} step: 1 subject: {server_id("b")} auditor: {server_id("c")} }}')
    assert_unharmed(labs, links)
