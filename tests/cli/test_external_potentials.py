"""External potentials give the right orbits, forces and energy, and keep the promises about bits."""

import h5py
import numpy as np
import pytest

from support import potentials
from support.potentials import POTENTIALS, G
from support.snapshots import Snapshot
from support.workloads import Workload

EACH_AND_ALL = pytest.mark.parametrize("kinds", [*([kind] for kind in POTENTIALS), list(POTENTIALS)], ids="+".join)
ALL = potentials.flags(POTENTIALS)
MODEL = "plummer:n=5000,mass=1,radius=5"


def tracers(mass=0.0):
    return Snapshot.of([[8, 0, 0.3], [-3, 12, 5], [20, 5, -15]], [[30, 190, 20], [-120, -20, 60], [-20, 90, 40]], mass)


@EACH_AND_ALL
def test_orbits_agree_with_galpy(kinds, evolve):
    pytest.importorskip("galpy")
    start, steps, dt = tracers(), 10_000, 2e-5
    end = evolve(Workload(start, 0.05, dt, G), steps, *potentials.flags(kinds), threads=1).snapshot()
    expected = potentials.galpy_orbits(kinds, start.position, start.velocity, np.linspace(0, steps * dt, 11))[-1]
    assert np.abs(end.position - expected).max() < 1e-3


@EACH_AND_ALL
def test_forces_include_them(kinds, evolve, rng):
    directions = rng.normal(size=(200, 3))
    start = Snapshot.of(directions * np.logspace(-2, 4, 200)[:, None], mass=1e-3)
    workload = Workload(start, 0.05, 1e-4, G)
    own = evolve(workload, 0, "--forces").snapshot()
    total = evolve(workload, 0, "--forces", *potentials.flags(kinds)).snapshot()
    error = total.acceleration - own.acceleration - potentials.acceleration(kinds, total.position)
    # The two runs have different grids, so the particles' own forces differ a little.
    allowed = 1e-2 * np.linalg.norm(own.acceleration, axis=1)
    assert (np.linalg.norm(error, axis=1) < allowed).all()
    assert np.allclose(total.potential - potentials.potential(kinds, total.position), own.potential, rtol=1e-3, atol=0)

    start.mass[:] = 0
    alone = evolve(workload, 0, "--forces", *potentials.flags(kinds)).snapshot()
    assert np.allclose(alone.acceleration, potentials.acceleration(kinds, alone.position), rtol=1e-8, atol=0)
    assert np.allclose(alone.potential, potentials.potential(kinds, alone.position), rtol=1e-10, atol=0)


@EACH_AND_ALL
def test_the_energy_includes_them_and_is_conserved(kinds, evolve):
    start = tracers(mass=1e-12)
    result = evolve(Workload(start, 0.05, 2e-5, G), 3000, *potentials.flags(kinds), threads=1)
    kinetic = (start.mass * (start.velocity**2).sum(axis=1) / 2).sum()
    expected = kinetic + (start.mass * potentials.potential(kinds, start.position)).sum()
    assert np.abs(np.array([line["energy"] for line in result.lines[1:]]) - expected).max() < 1e-4 * kinetic


def test_a_particle_at_the_centre_of_a_cusp_stays_there(evolve):
    result = evolve(Workload(Snapshot.of([[0, 0, 0]]), 0.05, 1e-4, G), 5, "--forces", *ALL)
    assert not result.snapshot().position.any() and not result.snapshot().acceleration.any()
    assert np.isfinite(result.lines[-1]["energy"])


def test_a_cold_light_cloud_can_fall_through_the_centre(evolve):
    start = Snapshot.of([[100, 0, 0], [100.001, 0, 0]], mass=1e-30)
    result = evolve(Workload(start, 1e-3, 1e-3, G), 2000, *potentials.flags(["plummer"]), threads=1)
    assert result.snapshot().position[0, 0] < -50
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=1e-2, abs=0)


def test_a_step_that_is_too_long_for_them_is_warned_of(evolve):
    assert "too coarse" in evolve(Workload(tracers(), 1e-6, 0.02, G), 1, *ALL).stderr
    assert "too coarse" not in evolve(Workload(tracers(), 1e-6, 1e-3, G), 1, *ALL).stderr


def test_the_same_bits_on_any_cpu_and_threads(evolve):
    def results(**options):
        lines = evolve("merger:n=20000", 10, *ALL, **options).lines
        return [(line["digest"], line.get("energy"), line.get("advised_dt")) for line in lines]

    expected = results(threads=1)
    for target in "avx512", "avx2", "portable":
        assert results(threads=3, env={"DRIFTWELL_SIMD": target}) == expected


def test_a_snapshot_carries_them_forward_and_backward(evolve):
    whole, half = (evolve(MODEL, steps, "--dt", 1e-4, *ALL) for steps in (40, 20))
    assert evolve(half.path, 20).digests == whole.digests[20:]
    assert evolve(whole.path, 40, "--dt", -1e-4).digests == whole.digests[::-1]

    dropped = evolve(half.path, 1, "--external", "none")
    assert dropped.lines[1]["potential"] == pytest.approx(evolve(MODEL, 1).lines[1]["potential"], rel=0.2)
    with h5py.File(dropped.path) as file:
        assert "ExternalPotentials" not in file["Driftwell"].attrs


def test_a_snapshot_with_an_unknown_kind_is_refused(evolve, driftwell):
    path = evolve(MODEL, 0, *ALL).path
    with h5py.File(path, "r+") as file:
        file["Driftwell"].attrs["ExternalPotentials"] = [99.0, 1, 1, 0, 0]
    done = driftwell("evolve", "--ic", path, "--steps", 1, "--out", "/dev/null", check=False)
    assert done.returncode == 2 and "kind 99" in done.stderr


@pytest.mark.parametrize("values, words", [
    (["kepler:mass=1"], "not a kind"), (["nfw"], "mass is required"), (["nfw:mass=1"], "scale is required"),
    (["nfw:mass=-1,scale=1"], "mass must"), (["plummer:mass=1,scale=0"], "scale must"),
    (["nfw:mass=nan,scale=1"], "mass must"), (["nfw:mass=1,a=1"], "no parameter 'a'"),
    (["miyamoto-nagai:mass=1,a=1,b=0"], "b must"), (["nfw:mass=1,scale=1", "none"], "not a kind"),
    (["nfw:mass=1,scale=1"] * 9, "at most 8"),
])
def test_senseless_potentials_are_refused(values, words, driftwell):
    flags = (word for value in values for word in ("--external", value))
    done = driftwell("evolve", "--ic", MODEL, "--steps", 0, "--out", "/dev/null", *flags, check=False)
    assert done.returncode == 2 and done.stderr.count("\n") == 1 and words in done.stderr, done.stderr
