"""With the package's reader, yt selects from and plots any snapshot rightly, and needs no argument."""

import re
import subprocess
import sys

import numpy as np
import pytest

from support.program import ROOT, driftwell
from support.snapshots import read_hdf5, write_hdf5
from support.workloads import blob

pytest.importorskip("yt")

# The reader stays registered once it is imported, so it gets a process of its own.
SCRIPT = """
import sys, numpy as np, yt
path, middle = sys.argv[1], float(sys.argv[2])
yt.load(path).index  # yt's own reader leaves an index for another domain.
import driftwell.yt_frontend
data = yt.load(path)
def at(*place):
    return data.arr(np.add(place, middle), "code_length")
def count(selection):
    return len(selection["all", "particle_mass"])
yt.ParticleProjectionPlot(data, "z", ("PartType1", "particle_mass")).save(path + ".png")
print(count(data.all_data()), count(data.sphere(at(-50, 0, 0), (50, "code_length"))),
      count(data.sphere(at(-50, 0, 0), (1, "code_length"))), count(data.sphere(at(170, 0, 0), (60, "code_length"))),
      count(data.box(at(0, -1e3, -1e3), at(1e3, 1e3, 1e3))), count(data.box(at(900, 0, 0), at(1e3, 1e3, 1e3))),
      round(data.length_unit.to_value("pc")),
      yt.load(path, bounding_box=[[-2e3, 2e3]] * 3).domain_width.d[0].astype(int))
"""


@pytest.mark.parametrize("middle, flags, parsecs", [
    (0, [], 1000), (-300, ["--particles-per-file", 700], 1000), (500, ["--unit-length", 3.085678e18], 1)])
def test_yt_needs_no_argument(middle, flags, parsecs, tmp_path):
    rng = np.random.default_rng(1)
    pair = blob(rng, 1000, 1, 0.5, np.add([-50, 0, 0], middle)) + blob(rng, 900, 1, 0.5, np.add([50, 0, 0], middle))
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", pair), "--softening", 0.1, "--dt", 1e-4,
              "--G", 43007.1, "--steps", 0, "--out", tmp_path / "out.hdf5", *flags)
    files = sorted(tmp_path.glob("out*.hdf5"))
    near = (np.linalg.norm(read_hdf5(*files).position - middle + [50, 0, 0], axis=1) < 1).sum()
    done = subprocess.run([sys.executable, "-B", "-c", SCRIPT, files[0], str(middle)], cwd=ROOT / "python",
                          capture_output=True, text=True)
    assert done.stdout.split() == [str(value) for value in (1900, 1000, near, 0, 900, 0, parsecs, 4000)], done.stderr


def test_the_entry_point_names_the_reader():
    project = (ROOT / "python/pyproject.toml").read_text()
    declared = re.search(r'entry-points\."yt\.frontends"\]\n\w+ = "(.*):(.*)"', project)
    check = f"import {declared[1]} as module; assert not module.{declared[2]}._is_valid({str(ROOT / 'README.md')!r})"
    subprocess.run([sys.executable, "-B", "-c", check], cwd=ROOT / "python", check=True)


PICTURES = """
import sys, numpy as np, yt, driftwell.yt_frontend
data = yt.load(sys.argv[1])
field, pictures = ("PartType1", "particle_mass"), []
for x, width in (0, 3), (0, 100), (30, 70), (500, 10):
    plot = yt.ParticleProjectionPlot(data, "z", field, center=data.arr([x, 0, 8], "kpc"), width=(width, "kpc"))
    pictures.append(np.nan_to_num(plot.frb[field].to("code_mass").v).reshape(8, 100, 8, 100).sum((1, 3)))
np.save(sys.argv[2], pictures)
for x in 40, 50:  # A newer yt would warn of each, and fail as it compares the warnings.
    assert len(data.sphere(data.arr([x, 0, 0], "kpc"), (100, "kpc"))[field]) == 500
"""


def test_a_window_that_is_wider_than_the_particles_shows_them_in_their_places(tmp_path):
    driftwell("evolve", "--ic", "collapse:n=500,radius=10", "--steps", 0, "--out", tmp_path / "out.hdf5")
    subprocess.run([sys.executable, "-B", "-c", PICTURES, tmp_path / "out.hdf5", tmp_path / "pictures.npy"],
                   cwd=ROOT / "python", check=True)
    particles = read_hdf5(tmp_path / "out.hdf5")
    for picture, (x, width) in zip(np.load(tmp_path / "pictures.npy"), [(0, 3), (0, 100), (30, 70), (500, 10)]):
        true = np.histogram2d(particles.position[:, 1], particles.position[:, 0] - x, 8, [[-width / 2, width / 2]] * 2,
                              weights=particles.mass)[0]
        assert picture == pytest.approx(true), (x, width)


GAS = """
import sys, yt, driftwell.yt_frontend
data = yt.load(sys.argv[1])
yt.ParticleProjectionPlot(data, "z", ("PartType0", "particle_mass")).frb["PartType0", "particle_mass"]
if "Density" not in str(data.field_list):  # Otherwise it has no kernel, and no slice can meet it.
    assert len(data.slice(2, 0)["PartType0", "particle_mass"]) > 0
print(len(data.sphere(data.arr([0, 0, 0], "code_length"), (0.5, "code_length"))["PartType0", "particle_mass"]))
"""


@pytest.mark.parametrize("flags", [["--G", 43007.1], ["--G", 1]], ids=["gadget", "other units"])
def test_a_region_selects_gas_as_it_selects_other_particles(flags, tmp_path):
    gas = blob(np.random.default_rng(2), 1000, 1, 0.5, [0, 0, 0])
    gas.type[::2] = 0
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", gas), "--softening", 0.1, "--dt", 1e-4, *flags,
              "--gas-as-collisionless", "--steps", 0, "--out", tmp_path / "out.hdf5")
    done = subprocess.run([sys.executable, "-B", "-c", GAS, tmp_path / "out.hdf5"], cwd=ROOT / "python",
                          capture_output=True, text=True)
    assert done.stdout.split() == [str((np.linalg.norm(gas.position[::2], axis=1) < 0.5).sum())], done.stderr
