"""A step that heats a cluster is reported, however fast that cluster moves."""

import h5py

from support.known_issue import known_issue
from support.program import driftwell, json_lines
from support.snapshots import read_hdf5, write_hdf5


def test_a_moving_cluster_gets_the_warning_that_it_gets_at_rest(tmp_path):
    first = driftwell("evolve", "--ic", "plummer:n=100", "--steps", 1, "--json", "--out", tmp_path / "cluster.hdf5")
    dt = 3 * json_lines(first.stdout)[1]["time"]
    with h5py.File(tmp_path / "cluster.hdf5") as file:
        softening = file["Driftwell"].attrs["Softening"].max()
    cluster = read_hdf5(tmp_path / "cluster.hdf5")

    def is_reported(speed):
        cluster.velocity[:, 0] += speed
        return "the energy has changed" in driftwell(
            "evolve", "--ic", write_hdf5(tmp_path / "moving.hdf5", cluster), "--softening", softening, "--G", 43007.1,
            "--dt", dt, "--steps", 4000, "--threads", 1, "--out", "/dev/null").stderr

    assert is_reported(0)
    with known_issue("satellite-heats-itself-unseen"):
        assert is_reported(5000)
