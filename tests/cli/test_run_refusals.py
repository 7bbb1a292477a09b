"""The commands around a run refuse bad input with one message, and leave nothing behind."""

import os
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
    (f"{IC} --listen 8080", "HOST:8080"),
    (f"{IC} --keep-bytes -5", "--keep-bytes"),
])
def test_senseless_flags(driftwell, tmp_path, flags, naming):
    assert_refused(driftwell("run", "--dir", tmp_path / "run", *flags.split(), check=False), naming)
    assert not (tmp_path / "run").exists()


def test_a_bad_file_loads_nothing(driftwell, tmp_path):
    particles = cloud(100, seed=1)
    particles.id[70] = particles.id[5]
    write_hdf5(tmp_path / "ic.hdf5", particles)
    done = driftwell("run", "--dir", tmp_path / "run", "--ic", tmp_path / "ic.hdf5", *PHYSICS, check=False)
    assert_refused(done, "ID")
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
    assert_refused(driftwell("status", "--from", "http://127.0.0.1:99999", check=False, env={"DRIFTWELL_TOKEN": "t"}),
                   "no valid port")
    assert_refused(driftwell("query", "--from", tmp_path, "tracks", "--step", 3, check=False), "--step")


def test_an_output_never_replaces_a_link_or_a_pipe(driftwell, tmp_path):
    pool, pipe, link, target = (tmp_path / name for name in ("pool", "pipe", "link", "target"))
    driftwell("found", "--pool", pool, "--seed", "127.0.0.1")
    os.mkfifo(pipe)
    link.symlink_to(target)
    assert_refused(driftwell("query", "--from", pool, "sums", "--out", pipe, check=False), "not a regular file")
    for command in ["evolve", *IC.split(), "--steps", 0], ["invite", "--pool", pool, "--lab", "east"]:
        assert_refused(driftwell(*command, "--out", pipe, check=False), "not a regular file")
        target.write_text("")
        driftwell(*command, "--out", link)
        assert pipe.is_fifo() and link.is_symlink() and target.stat().st_size > 0


def test_hdf5_is_never_written_under_the_name_of_another_format(driftwell, start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=10", "--steps", 1, "--servers", 2)
    assert pool.wait() == 0
    for command in ("export", "--from", pool.dir), ("evolve", "--ic", "plummer:n=10", "--steps", 1):
        for name in "x.tipsy", "x.std", "x.dat", "x.hdf5.gz":
            assert_refused(driftwell(*command, "--out", tmp_path / name, check=False), "only GADGET HDF5")
            assert not (tmp_path / name).exists()


def test_seeds_that_could_never_be_reached_by_their_names(driftwell, tmp_path):
    pool, invitation = tmp_path / "pool", tmp_path / "invitation"
    assert_refused(driftwell("found", "--pool", pool, "--seed", "127.0.0.1:7400", "--seed", "127.0.0.1:7410",
                             check=False), "NAME=HOST:PORT")
    driftwell("found", "--pool", pool, "--seed", "a=127.0.0.1:7400", "--seed", "b=127.0.0.1:7410")
    driftwell("invite", "--pool", pool, "--lab", "east", "--hosts", "127.0.0.1", "--out", invitation)
    for command in "doctor", "server":
        assert_refused(driftwell(command, "--dir", tmp_path / "b", "--invitation", invitation,
                                 "--address", "127.0.0.1:7410", check=False), "--name b")
