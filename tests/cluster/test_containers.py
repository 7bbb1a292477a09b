"""Two servers on one machine are not two copies, even if each has a host name of its own, as in a container."""

import os

import pytest

from support.consortium import Consortium
from support.program import BINARY, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a process a host name of its own")
def test_containers_on_one_kernel_count_as_one_machine(tmp_path):
    with Consortium(tmp_path, ["a", "b"]) as labs:
        invitation = labs.invite("north")
        for name in "ab":
            flags = labs.flags(name, invitation)
            del flags[flags.index("--machine"):flags.index("--machine") + 2]
            container = ["unshare", "--uts", "sh", "-c", f'hostname container-{name} && exec "$@"', "sh"]
            labs.launch(name, [*container, BINARY, "server", *flags, *(["--found"] if name == "a" else [])])
        labs.wait_for_members("a", "b")
        labs.operate("submit", "--ic", "plummer:n=500,seed=1")

        def waits():
            status = labs.status()
            assert status.get("step") is None
            return "machine" in (status.get("waiting") or "")

        wait_until(waits, "the run to wait for a second machine")
