"""A step has the same physical values in every answer, also under the name of a branch with other units."""

import json

import numpy as np
import pytest

import driftwell as package
from support.pool import Pool
from support.program import driftwell
from support.runs import Runs

PHYSICAL = {"coordinates": "kpc", "velocities": "km/s", "time": "Myr", "times": "Myr", "kinetic_energy": "erg",
            "potential_energy": "erg", "momentum": "g*cm/s", "angular_momentum": "g*cm**2/s"}


def physical(answer, name):
    return np.asarray(answer.quantity(name).to(PHYSICAL[name]))


@pytest.mark.parametrize("flags", [("--G", 86000, "--unit-velocity", 70716.5),
                                   ("--unit-length", 3.085678e18, "--unit-mass", 1.989e40)], ids=["G", "units"])
def test_the_parents_steps_keep_their_physical_values(tmp_path, flags):
    with Pool(tmp_path / "run", "--ic", "merger:n=2000", "--name", "a", "--steps", 20, "--keep-every", 10, "--stay", "--servers", 3) as pool:
        pool.wait_for_step(20)
        Runs(pool).operate("submit", "--branch", 20, "--name", "b", "--steps", 30, *flags)
        parent, branch = (package.connect(pool.servers[0].url, pool.token, progress=False, run=name) for name in "ab")
        branch.wait()

        cutout, track = branch.at(10).particles(ids=[5]), branch.tracks([5], steps=[10, 30])
        for name in "coordinates", "velocities":
            assert physical(track, name)[0] == pytest.approx(physical(cutout, name))
        assert physical(track, "times")[0] == pytest.approx(physical(cutout, "time"))

        own, shared = parent.history(), branch.history()
        for name in "time", "kinetic_energy", "potential_energy", "momentum", "angular_momentum":
            assert physical(shared, name)[:19] == pytest.approx(physical(own, name)[:19])
        listed = {entry["step"]: entry["time"] for entry in json.loads(pool.request("/v1/runs/b/steps").body)["kept"]}
        assert listed[10] == json.loads(pool.request("/v1/runs/b/steps/10").body)["time"] == shared.time[9]

        driftwell("record", "--from", pool.dir, "--run", "b", "--out", tmp_path / "record.json")
    first, second = json.loads((tmp_path / "record.json").read_text())["stretches"]
    assert first["units"] == {"length_cm": 3.085678e21, "mass_g": 1.989e43, "velocity_cm_s": 1e5} and "units" not in second
    driftwell("verify", tmp_path / "record.json")


def test_the_numbers_of_a_series_have_one_meaning(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--name", "a", "--steps", 20, "--keep-every", 10, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 20, "--name", "b", "--steps", 30, "--unit-length", 3.085678e18,
                 "--unit-mass", 1.989e40)
    runs.wait_for("b")
    branch = package.connect(runs.pool.servers[0].url, runs.pool.token, progress=False, run="b")
    for query, numbers in ("sums", dict(sphere=(0, 0, 0, 5))), ("profile", dict(rmax=5)), ("field", dict(points=[1, 0, 0])):
        with pytest.raises(package.BadRequest, match="step 20 has other units"):
            branch.series(query, 0, 30, 10, **numbers)
    for first in 0, 20:
        assert len(branch.series("sums", first, first + 10, 10, sphere=(0, 0, 0, 5)).steps) == 2
    assert branch.series("sums", 0, 30, 10).count.tolist() == [100] * 4


def test_the_step_where_a_branch_parts_keeps_its_energies(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "a", "--steps", 2, "--keep-every", 1, "--stay"))
    settings = runs.wait_for("a")
    runs.operate("submit", "--branch", 2, "--name", "b", "--steps", 3, "--G", 2 * settings["G"],
                 "--unit-mass", 2 * settings["units"]["mass_g"])
    runs.wait_for("b")
    own, shared = (package.connect(runs.pool.servers[0].url, runs.pool.token, run=name).history() for name in "ab")
    assert list(shared.step) == [1, 2, 3] and shared.time[:2] == pytest.approx(own.time)
    for name in "kinetic_energy", "potential_energy", "angular_momentum":
        assert 2 * shared[name][:2] == pytest.approx(own[name])
