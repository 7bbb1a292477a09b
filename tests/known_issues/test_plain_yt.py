"""Without the package's reader, yt takes a snapshot for a periodic box."""

import subprocess
import sys

import numpy as np
import pytest

from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import write_hdf5
from support.workloads import blob

pytest.importorskip("yt")

SCRIPT = """
import sys
from yt.frontends.gadget.data_structures import GadgetHDF5Dataset  # What `yt.load` takes without the package.
data = GadgetHDF5Dataset(sys.argv[1])
data.index
print(len(data.sphere(data.arr([-50, 0, 0], "kpc"), (50, "kpc"))["all", "particle_mass"]))
"""


def test_a_sphere_about_one_of_two_clumps_holds_only_that(tmp_path):
    rng = np.random.default_rng(1)
    pair = blob(rng, 1000, 1, 0.5, [-50, 0, 0]) + blob(rng, 900, 1, 0.5, [50, 0, 0])
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", pair), "--softening", 0.1, "--dt", 1e-4,
              "--G", 43007.1, "--steps", 0, "--out", tmp_path / "out.hdf5")
    done = subprocess.run([sys.executable, "-c", SCRIPT, tmp_path / "out.hdf5"], capture_output=True, check=True)
    count = int(done.stdout)
    with known_issue("plain-yt-wraps-round"):
        assert count == 1000
