"""Black holes with substeps of their own, in one process and on a pool."""

import numpy as np
import pytest

from support.program import json_lines
from support.snapshots import read_hdf5

GALAXY = "galaxy:n=4000,seed=5,softening=0.03,black_hole_mass=0.2"
PAIR = "encounter:n=10000,seed=5,softening=0.05,1.black_hole_mass=0.2,2.black_hole_mass=0.1"


def evolve(driftwell, ic, *flags, out="/dev/null"):
    return json_lines(driftwell("evolve", "--ic", ic, "--out", out, "--json", "--threads", 1, *flags).stdout)


def states(lines):
    return [(line["time"], line["digest"], line.get("energy")) for line in lines]


def test_energies_and_written_forces_are_those_of_a_run_without(driftwell, tmp_path):
    runs = [evolve(driftwell, PAIR, "--dt", 1e-8, "--steps", 1, "--forces", "--accuracy", 1e-4,
                   "--hole-substeps", substeps, out=tmp_path / f"{substeps}.hdf5") for substeps in (1, 6)]
    assert runs[1][1]["energy"] == pytest.approx(runs[0][1]["energy"], rel=2e-5)
    plain, split = (read_hdf5(tmp_path / f"{substeps}.hdf5").acceleration for substeps in (1, 6))
    assert np.all(np.linalg.norm(split - plain, axis=1) < 1e-3 * np.linalg.norm(plain, axis=1))


def test_the_default_step_is_longer_and_keeps_the_energy(driftwell):
    ic = "galaxy:n=20000,seed=5,softening=0.03,black_hole_mass=0.5"
    lines = evolve(driftwell, ic, "--steps", 60, "--hole-substeps", 6)
    assert lines[1]["time"] > 2 * evolve(driftwell, ic, "--steps", 1)[1]["time"]
    assert [line["energy"] for line in lines[1:]] == pytest.approx([lines[1]["energy"]] * 60, rel=3e-4)


@pytest.mark.parametrize("choice, recoil", [((), "always"), (("--hole-recoil", "once"), "once")])
def test_a_pool_that_loses_a_server(start_pool, driftwell, tmp_path, choice, recoil):
    flags = "--hole-substeps", 6, *choice, "--steps", 30
    expected = evolve(driftwell, PAIR, *flags)
    pool = start_pool("--ic", PAIR, *flags, "--servers", 4, "--keep-every", 1, "--stay")
    pool.wait_for_step(2)
    pool.servers[1].kill()
    pool.wait_for_step(30)
    assert states(pool.lines) == states(expected)
    assert pool.status()["run"]["hole_substeps"] == 6
    assert pool.status()["run"]["hole_recoil"] == recoil
    driftwell("export", "--from", pool.dir, "--step", 29, "--out", tmp_path / "exported.hdf5")
    back = evolve(driftwell, tmp_path / "exported.hdf5", "--steps", 29, "--backward")
    assert back[-1]["digest"] == expected[0]["digest"]


@pytest.mark.parametrize("flags, cause", [(("--ic", "plummer:n=100"), "no particle of type 5"),
                                          (("--ic", GALAXY, "--physics-version", 9), "--physics-version 10")])
def test_refusals(driftwell, flags, cause):
    done = driftwell("evolve", *flags, "--hole-substeps", 6, "--steps", 1, "--out", "/dev/null", check=False)
    assert done.returncode == 2 and cause in done.stderr
