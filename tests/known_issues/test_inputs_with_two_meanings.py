"""A faulty input is refused, even if a valid one has the same bytes, and each companion keeps its own softening."""

import h5py
import numpy as np
import pytest

from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5

RNG = np.random.default_rng(1)
X, V = RNG.normal(0, 2, (100, 3)), RNG.normal(0, 50, (100, 3))
SIDES = np.repeat([[-1, 0, 0], [1, 0, 0]], 50, axis=0)


@pytest.mark.parametrize("faulty", [Snapshot.of(150 * SIDES + X, V - 10.5 * SIDES, 0.01),
                                    Snapshot.of(X, np.r_[V[:-1], [[0, 0, 0]]], np.r_[np.full(99, 0.01), 0])],
                         ids=["a centred cutout without the Hubble flow", "tables that end one row early"])
def test_a_faulty_file_is_refused(faulty, tmp_path):
    done = driftwell("evolve", "--ic", write_hdf5(tmp_path / "faulty.hdf5", faulty), "--softening", 0.1, "--dt", 1e-5,
                     "--G", 43007.1, "--steps", 1, "--out", "/dev/null", check=False)
    assert done.returncode in (0, 2), done.stderr
    with known_issue("inputs-with-two-meanings"):
        assert done.returncode == 2


def test_a_table_of_one_row_is_no_list_of_ids(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    status = pool.request("/v1/steps/0/sums", method="POST", body=b"1,57\n").status  # A row's number, and its ID.
    assert status in (200, 400)
    with known_issue("inputs-with-two-meanings"):
        assert status == 400


def test_a_dwarf_keeps_its_softening_beside_a_cluster(tmp_path):
    def softening_of_the_dwarf(model):
        driftwell("evolve", "--ic", model, "--steps", 0, "--out", tmp_path / "start.hdf5")
        particles = read_hdf5(tmp_path / "start.hdf5")
        with h5py.File(tmp_path / "start.hdf5") as file:
            return file["Driftwell"].attrs["Softening"][particles.type[particles.id >> np.uint64(40) == 2]].max()

    pair = "encounter:1.n=1000,2.mass_factor=1e-4,2.n=500"
    cluster = ",galaxies=3,3.halo_mass=0,3.disc_mass=0,3.bulge_mass=2e-6,3.bulge_scale=0.01,3.n=500,3.x=30"
    alone, beside_a_cluster = softening_of_the_dwarf(pair), softening_of_the_dwarf(pair + cluster)
    with known_issue("small-companions-share-a-softening"):
        assert beside_a_cluster == alone
