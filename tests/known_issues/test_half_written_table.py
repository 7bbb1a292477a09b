"""A table of an HDF5 input that was not wholly written is refused, also if its other rows hold a deleted table's values."""

import h5py
import numpy as np

from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import write_hdf5
from support.workloads import plummer


def test_half_written_masses_in_one_block(tmp_path):
    workload = plummer(np.random.default_rng(1), 400)
    ic = write_hdf5(tmp_path / "in.hdf5", workload.snapshot)
    with h5py.File(ic, "r+") as file:
        file["PartType1"].pop("Masses", None)
        file["PartType1"].create_dataset("Masses", (400,), "f8")[:200] = 1e-3
    with known_issue("half-written-table"):
        assert driftwell("evolve", "--ic", ic, *workload.flags(), "--steps", 0, "--out", "/dev/null", check=False).returncode == 2
