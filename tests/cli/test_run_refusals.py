"""`run`, `export` and `status` refuse bad input with one message, and leave nothing behind."""

import socket

import pytest

from support.cloud import PHYSICS, cloud
from support.snapshots import write_hdf5

IC = "--ic plummer:n=100"


def assert_refused(done, naming):
    assert done.returncode == 2, done.stderr
    assert done.stdout == "" and len(done.stderr.splitlines()) == 1
    assert naming in done.stderr


@pytest.mark.parametrize("flags, naming", [
    ("", "--ic"),
    ("--ic nowhere.hdf5", "nowhere.hdf5"),
    (f"{IC} --servers 1", "--servers"),
    (f"{IC} --servers 2 --labs 3", "--labs"),
    (f"{IC} --steps -1", "--steps"),
    (f"{IC} --threads 0", "--threads"),
    (f"{IC} --copies 4", "--copies"),
    (f"{IC} --audit-share nan", "--audit-share"),
    (f"{IC} --balance perfect", "--balance"),
    (f"{IC} --listen 127.0.0.1:99999", "99999"),
])
def test_senseless_flags(driftwell, tmp_path, flags, naming):
    assert_refused(driftwell("run", "--dir", tmp_path / "run", *flags.split(), check=False), naming)
    assert not (tmp_path / "run").exists()


def test_a_bad_file_loads_nothing(driftwell, tmp_path):
    particles = cloud(100, seed=1)
    particles.id[70] = particles.id[5]
    write_hdf5(tmp_path / "ic.hdf5", particles)
    assert_refused(driftwell("run", "--dir", tmp_path / "run", "--ic", tmp_path / "ic.hdf5", *PHYSICS, check=False), "ID")
    assert not (tmp_path / "run").exists()


def test_a_port_in_use(driftwell, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        assert_refused(driftwell("run", "--dir", tmp_path, *IC.split(), "--listen", address, check=False), address)


def test_other_peoples_files_are_never_overwritten(driftwell, tmp_path):
    (tmp_path / "token").write_text("mine")
    assert_refused(driftwell("run", "--dir", tmp_path, *IC.split(), check=False), "token")
    assert_refused(driftwell("run", "--dir", tmp_path / "token", *IC.split(), check=False), "token")
    assert [path.read_text() for path in tmp_path.iterdir()] == ["mine"]


def test_no_run_to_read(driftwell, tmp_path):
    assert_refused(driftwell("status", "--from", tmp_path, check=False), "no run")
    assert_refused(driftwell("export", "--from", "http://127.0.0.1:1", "--out", tmp_path / "out", check=False,
                             env={"DRIFTWELL_TOKEN": ""}), "DRIFTWELL_TOKEN")
