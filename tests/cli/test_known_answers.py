"""Problems whose answers are known."""

import numpy as np
import pytest

from support import direct
from support.snapshots import Snapshot
from support.workloads import Workload


def radii(snapshot):
    return np.linalg.norm(snapshot.position - np.median(snapshot.position, axis=0), axis=1)


def energy_error(result):
    energy = np.array([line["energy"] for line in result.lines[1:]])
    return np.abs(energy / energy[0] - 1).max()


@pytest.mark.parametrize("lesser, eccentricity, softening", [(0.5, 0.5, 1e-3), (1e-6, 0.8, 1e-12), (0, 0, 0.1)])
def test_a_kepler_orbit_closes(lesser, eccentricity, softening, evolve):
    """G, the total mass and the semi-major axis are 1, so the period is 2 pi. It starts at its widest."""
    steps, levers = 6000, np.array([[-lesser], [1 - lesser]])
    speed = np.sqrt((1 - eccentricity) / (1 + eccentricity))
    start = Snapshot.of(levers * [1 + eccentricity, 0, 0], levers * [0, speed, 0], [1 - lesser, lesser])
    workload = Workload(start, softening, 2 * np.pi / steps, 1)

    closest = evolve(workload, steps // 2, threads=1).snapshot()
    assert closest.position[1] - closest.position[0] == pytest.approx([eccentricity - 1, 0, 0], abs=3e-3)
    orbit = evolve(workload, steps, threads=1)
    assert np.abs(orbit.snapshot().position - start.position).max() < 1e-3
    if lesser > 0:
        assert orbit.lines[1]["energy"] == pytest.approx(-lesser * (1 - lesser) / 2, rel=1e-3)
        assert orbit.lines[-1]["angular_momentum"][2] == pytest.approx(
            lesser * (1 - lesser) * np.sqrt(1 - eccentricity**2), rel=1e-4)
        assert energy_error(orbit) < 1e-3


def test_a_plummer_sphere_keeps_its_lagrangian_radii(evolve):
    shares = np.array([0.1, 0.25, 0.5, 0.75, 0.9])
    result = evolve("plummer:n=20000,mass=1,radius=1", 400, "--G", 1, "--dt", 0.04)  # Five crossing times.
    assert np.quantile(radii(result.snapshot()), shares) == pytest.approx((shares ** (-2 / 3) - 1) ** -0.5, rel=0.04)
    assert result.lines[1]["energy"] == pytest.approx(-3 * np.pi / 64, rel=0.02)
    assert energy_error(result) < 1e-3


def test_a_cold_sphere_collapses_in_its_free_fall_time(evolve):
    free_fall = np.pi / 2 * np.sqrt(20**3 / (2 * Workload.G * 100))
    flags = "--dt", free_fall / 100, "--softening", 0.1
    deepest = min(evolve("collapse:n=20000", 110, *flags).lines[1:], key=lambda line: line["potential"])
    assert deepest["time"] == pytest.approx(free_fall, rel=0.03)
    # Every shell has halved its radius after (1/2 + 1/pi) of that time.
    halfway = evolve("collapse:n=20000", 82, *flags).snapshot()
    assert np.median(radii(halfway)) == pytest.approx(20 * np.cbrt(0.5) / 2, rel=0.02)


@pytest.mark.parametrize("n, bulge_tolerance", [(30_000, 0.25), (200_000, 0.12)])
def test_a_built_in_galaxy_is_near_equilibrium(n, bulge_tolerance, evolve):
    """With few particles the bulge swells by a fifth (journal/decisions/built-in-models.md)."""
    model, flags = f"merger:n={n},separation=2000,speed=0", ("--softening", 0.1, "--dt", 0.0005)
    start, end = evolve(model, 0, *flags).snapshot(), evolve(model, 200, *flags).snapshot()
    for type, tolerance in (1, 0.03), (2, 0.1), (3, bulge_tolerance):
        rows = (start.type == type) & (start.position[:, 0] < 0)
        assert np.median(radii(end[rows])) == pytest.approx(np.median(radii(start[rows])), rel=tolerance)


def test_the_diagnostics_match_direct_summation(evolve):
    dt = 1e-7
    result = evolve("merger:n=2000", 1, "--softening", 0.5, "--dt", dt)
    snapshot, line = result.snapshot(), result.lines[1]
    potential = direct.field(snapshot, Workload(snapshot, 0.5), range(len(snapshot)))[1]
    momenta = snapshot.mass[:, None] * snapshot.velocity
    assert line["potential"] == pytest.approx(snapshot.mass @ potential / 2, rel=1e-3)
    assert line["kinetic"] == pytest.approx(np.sum(momenta * snapshot.velocity) / 2, rel=1e-4)
    assert line["momentum"] == pytest.approx(momenta.sum(axis=0), abs=0.01)
    assert line["angular_momentum"] == pytest.approx(np.cross(snapshot.position, momenta).sum(axis=0), rel=1e-3)


def test_a_coarse_step_draws_a_warning_and_the_defaults_do_not(evolve):
    assert "too coarse" in evolve("merger:n=5000", 1, "--dt", 0.05).stderr
    for model in "merger:n=50", "merger:n=5000", "merger:n=40000", "plummer:n=5000", "collapse:n=5000":
        assert evolve(model, 2).remarks == []
