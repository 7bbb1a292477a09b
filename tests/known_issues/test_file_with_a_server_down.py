"""A file's particles are promised three machines."""

from support.known_issue import known_issue
from support.program import driftwell
from support.stored_steps import pool_of


def test_a_pool_of_three_takes_a_file_while_one_server_is_down(tmp_path):
    driftwell("evolve", "--ic", "plummer:n=200", "--steps", 0, "--out", tmp_path / "ic.hdf5")
    with pool_of(tmp_path, "abc") as labs:
        labs.servers["c"].kill()
        done = labs.operate("submit", "--ic", tmp_path / "ic.hdf5", "--steps", 1, "--scratch", tmp_path, check=False)
    assert done.returncode == 0 or "fewer than 3 machines" in done.stderr
    with known_issue("no-file-with-a-server-down"):
        assert done.returncode == 0
