"""A program that cannot reproduce a run's known answer computes none of its steps, and waits for a better one."""

import os

from support.program import BINARY, FAULTY_BINARY, evolve_digests, wait_until
from support.stored_steps import pool_of

IC, VERSION = "plummer:n=300,seed=4", 13


def restart(labs, name, binary):
    labs.servers[name].kill()
    labs.launch(name, [binary, *labs.servers[name].command[1:]], name,
                env={**os.environ, "DRIFTWELL_OTHER_ANSWER": str(VERSION)})


def wait_for_complaints(labs, name, count):
    wait_until(lambda: labs.log(name).read_text().count("This server waits, since it cannot compute") >= count,
               f"{name} to say why it waits")


def test_servers_with_other_bits_wait_alone_or_all_together(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--physics-version", VERSION)
        labs.advance()

        restart(labs, "c", FAULTY_BINARY)
        wait_for_complaints(labs, "c", 2)  # It finds that out itself, and then the leader turns it away.
        labs.advance(10)
        assert labs.servers["c"].alive() and labs.states()["c"] == "down"

        for name in "ab":
            labs.servers[name].kill()
        for name in "ab":
            restart(labs, name, FAULTY_BINARY)
        for name in "ab":
            wait_for_complaints(labs, name, 1)
        wait_until(lambda: any("0 of 3 servers can take part" in labs.log(name).read_text() for name in "abc"),
                   "the pool to say that it waits")
        assert all(server.alive() for server in labs.servers.values())

        for name in "abc":
            restart(labs, name, BINARY)
        labs.wait_for_members(*"abc")
        labs.advance()
        labs.assert_digests(lambda steps: evolve_digests(IC, steps, "--physics-version", VERSION))
