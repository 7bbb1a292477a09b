"""A server refuses a --dir that belongs to another pool, and leaves both that folder and its own pool alone."""

import pytest

from support.consortium import Consortium
from support.program import driftwell

IC = "plummer:n=1000,seed=6"


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in folder.rglob("*")}


@pytest.fixture
def trial(tmp_path):
    """The folder of a stopped run that has been through more epochs than a young pool has."""
    folder = tmp_path / "trial"
    driftwell("run", "--ic", IC, "--dir", folder, "--steps", 1, "--threads", 1)
    for step in 2, 3, 4:
        driftwell("run", "--dir", folder, "--steps", step, "--threads", 1)
    return folder


def test_a_folder_of_another_pool_is_refused_and_not_changed(trial, tmp_path, reference):
    before = contents(trial)
    server_folder = sorted((trial / "servers").iterdir())[0]
    with Consortium(tmp_path / "labs", ["a", "b", "c"]) as labs:
        for name in "abc":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC)

        flags = labs.flags("d", labs.invite("d"))
        for folder, more, reason in [(server_folder, [], "holds the data of another pool"),
                                     (server_folder, ["--found"], "holds the data of another pool"),
                                     (trial, [], "not of one server")]:
            flags[flags.index("--dir") + 1] = folder
            refused = driftwell("server", *flags, *more, check=False, timeout_s=60)
            assert refused.returncode == 2 and reason in refused.stderr
        assert contents(trial) == before

        labs.wait_for_members(*"abc")
        labs.advance()
        labs.assert_digests(lambda steps: reference(IC, steps))
