"""Of two live servers with one name, one should exit even if both advertise the same address."""

from cluster.test_namesakes import labs  # noqa: F401
from support.consortium import HTTP_PORT, PEER_PORT
from support.program import BINARY, wait_until


def test_a_second_server_with_the_same_name_and_address_exits(labs):
    flags = labs.flags("twin", labs.invite(labs.servers["c"].lab))
    flags[flags.index("--name") + 1] = "c"
    flags[flags.index("--address") + 1] = f"{labs.host('c')}:{PEER_PORT}"
    labs.launch("twin", [BINARY, "server", *flags, "--bind", f"{labs.host('twin')}:{PEER_PORT}",
                         "--listen", f"{labs.host('twin')}:{HTTP_PORT}"])
    wait_until(lambda: any("another server runs under the name c" in labs.log(name).read_text() for name in ("c", "twin")),
               "one of the two to give up", 10)
