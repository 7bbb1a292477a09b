"""Two removals that are under way together give up no more than each would alone."""

from concurrent.futures import ThreadPoolExecutor

from support.consortium import Consortium
from support.program import BINARY, driftwell, wait_until
from support.stored_steps import wait_for_step


def test_the_last_two_other_machines_are_not_removed_while_they_are_down(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        for name, machine in dict(a="shared", b="shared", c="shared", d="second", e="third").items():
            flags = labs.flags(name, labs.invite(name))
            flags[flags.index("--machine") + 1] = machine
            labs.launch(name, [BINARY, "server", *flags, *(["--found"] if name == "a" else [])], name)
        labs.wait_for_members(*"abcde")
        labs.operate("submit", "--ic", "plummer:n=3000", "--steps", 10, "--keep-every", 5)
        wait_for_step(labs, 10)
        for name in "de":
            labs.servers.pop(name).kill()
        wait_until(lambda: [labs.states().get(name) for name in "de"] == ["down", "down"], "the two to be missed")
        with ThreadPoolExecutor() as threads:
            removals = list(threads.map(lambda name: driftwell("remove", "--pool", labs.pool, name, check=False), "de"))
        assert all(removal.returncode for removal in removals), removals
