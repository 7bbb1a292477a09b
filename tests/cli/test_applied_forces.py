"""The force that a step applies meets the accuracy. It is measured from the change of the velocities."""

import dataclasses

import h5py
import numpy as np
import pytest

from support import direct, workloads
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, on_spheres

G = Workload.G
WARNING = "velocity grid is too coarse"


@pytest.fixture
def applied_errors(evolve):
    """Takes one step from an export, and gives the relative errors of its kicks for some particles."""

    def measure(path, *flags):
        start = evolve(path, 0, *flags)
        with h5py.File(start.path) as file:
            physics = dict(file["Driftwell"].attrs)
        before, after, dt = start.snapshot(), evolve(start.path, 1).snapshot(), physics["TimeStep"]
        midway = dataclasses.replace(before, position=before.position + before.velocity * dt / 2)
        rows = np.random.default_rng(0).permutation(len(before))[:300]
        kick = direct.field(midway, Workload(midway, physics["Softening"], dt, physics["G"]), rows)[0] * dt
        return np.linalg.norm((after.velocity - before.velocity)[rows] - kick, axis=1) / np.linalg.norm(kick, axis=1)

    return measure


def meets(errors, accuracy=1e-3):
    return np.median(errors) <= accuracy and np.percentile(errors, 99) <= 5 * accuracy


def expanding_sphere(rng, count, speed_over_escape, growth_a_step):
    position = on_spheres(rng, 2 * np.cbrt(rng.random(count)))
    hubble = speed_over_escape * np.sqrt(2 * G * 100 / 2**3)
    return Workload(Snapshot.of(position, hubble * position, 100 / count), 0.5, growth_a_step / hubble)


def test_a_large_system_that_has_spread_out(rng, evolve, applied_errors):
    late = evolve(expanding_sphere(rng, 100_000, 3, 2), 100)
    assert np.median(np.linalg.norm(late.snapshot().position, axis=1)) > 250
    assert meets(applied_errors(late.path)) and WARNING not in late.stderr


def test_the_finest_accuracy(evolve, applied_errors):
    assert meets(applied_errors(evolve("collapse:n=1e5", 0, "--accuracy", 1e-5).path), 1e-5)


@pytest.mark.parametrize("count", [2000, 100_000])
def test_restarts_that_shorten_the_step_little_by_little(count, evolve, applied_errors):
    state = f"collapse:n={count}"
    for power in range(3, 13):
        state = evolve(state, 0, "--dt", 10.0**-power).path
    assert meets(applied_errors(state))


@pytest.mark.parametrize("version", [5, 6])
def test_a_run_that_outgrows_its_grid_says_so_and_goes_on_with_a_new_one(version, rng, evolve, applied_errors):
    late = evolve(expanding_sphere(rng, 2000, 30, 100), 100, "--physics-version", version, "--forces")
    assert late.stderr.count(WARNING) == 1 and "coarse_kicks" not in late.lines[1] and late.lines[-1]["coarse_kicks"] > 20
    assert not meets(applied_errors(late.path))
    workload = Workload(late.snapshot(), 0.5)
    assert not meets(direct.errors(workload.snapshot, workload, range(300))[0]), "--forces must not hide it"
    assert meets(applied_errors(late.path, "--new-grid"))
    assert WARNING not in evolve(late.path, 3, "--new-grid").stderr


def test_version_5_keeps_the_grid_that_it_gave_a_large_run(evolve):
    """These digests are from the last program whose newest version was 5."""
    assert evolve("merger:n=1e5", 2, "--physics-version", 5).digests[-1] == "844ef9336788f43eab7cab5013c46175"


@pytest.mark.parametrize("scale", [1e-6, 1e-25, 1e-50])
def test_an_orbit_round_an_external_point_mass(scale, evolve):
    circle = Workload(Snapshot.of([[10, 0, 0]], [[0, np.sqrt(G), 0]], 0), dt=1e-4)
    end, angle = evolve(circle, 1000, "--external", f"plummer:mass=10,scale={scale}").snapshot(), np.sqrt(G) / 100
    assert end.position[0] == pytest.approx([10 * np.cos(angle), 10 * np.sin(angle), 0], abs=1e-3)


def sun_planets_and_comet(distance):
    radii = np.array([0.39, 0.72, 1, 1.52, 5.2, 9.5, 19, 30, distance])
    cos, sin, zero = np.cos(np.arange(9.0)), np.sin(np.arange(9.0)), np.zeros((1, 3))
    velocity = np.c_[-sin, cos, 0 * radii] * 2 * np.pi / np.sqrt(radii)[:, None]
    bodies = Snapshot.of(np.r_[zero, np.c_[radii * cos, radii * sin, 0 * radii]], np.r_[zero, velocity], [1, *[1e-4] * 9])
    return Workload(bodies, 1e-6, 1e-3, 4 * np.pi**2)


def test_a_far_comet_is_kicked(evolve, applied_errors):
    assert applied_errors(evolve(sun_planets_and_comet(1e4), 0).path).max() < 1e-3


def test_an_input_that_no_grid_can_serve_is_refused(rng, driftwell, tmp_path):
    too_fast = workloads.plummer(rng, 1000)
    too_fast.snapshot.velocity[0] = 1e18
    for workload in sun_planets_and_comet(1e7), too_fast:
        done = driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(),
                         "--steps", 0, "--out", "/dev/null", check=False)
        assert done.returncode == 2 and "resolve kicks" in done.stderr


@pytest.mark.parametrize("constant, masses, radius, softening", [(6.674e-11, [5.972e24, 1000], 7e6, 1),
                                                                 (4 * np.pi**2, [1, 1e-12], 2.77, 1e-4)])
def test_a_light_body_round_a_heavy_one(constant, masses, radius, softening, evolve):
    speed = np.sqrt(constant * masses[0] / radius)
    pair = Snapshot.of([[0, 0, 0], [radius, 0, 0]], [[0, 0, 0], [0, speed, 0]], masses)
    end = evolve(Workload(pair, softening, 2 * np.pi * radius / speed / 1000, constant), 1000).snapshot()
    assert end.position[1] == pytest.approx([radius, 0, 0], abs=1e-3 * radius)


def test_a_heap_after_a_restart_with_a_smaller_softening(rng, evolve):
    heap = Snapshot.of(rng.normal(size=(500, 3)), 0, 0.2) + Snapshot.of(np.full((2, 3), 3.0), 0, 0.02)
    start = evolve(Workload(heap, 1e-12, 1e-5), 2)
    end = evolve(start.path, 0, "--softening", 1e-13, "--forces").snapshot()
    assert end.potential[-1] == pytest.approx(-G * 0.02 / 1e-13, rel=1e-3)


def test_far_outliers_draw_the_warning_only_if_they_are_over_a_thousandth(rng, evolve):
    workload = workloads.outliers(rng, 5000)
    workload.snapshot.position[-100:] = on_spheres(rng, np.full(100, 1e12))
    assert WARNING in evolve(workload, 1).stderr
    workload.snapshot = workload.snapshot[:-90]
    assert WARNING in evolve(workload, 1).stderr
    workload.snapshot = workload.snapshot[:-6]
    assert WARNING not in evolve(workload, 1).stderr


def attempt(workload, driftwell, folder):
    ic = write_hdf5(folder / "in.hdf5", workload.snapshot)
    return driftwell("evolve", "--ic", ic, *dataclasses.replace(workload, version=None).flags(), "--steps", 0, "--out",
                     "/dev/null", check=False)


@pytest.mark.parametrize("count, far, status", [(20_000, 400, 2), (100_000, 200, 2), (5000, 10, 2), (500, 1, 2), (5000, 4, 0)])
def test_an_input_is_refused_if_over_a_thousandth_would_get_no_kick(count, far, status, rng, driftwell, tmp_path):
    outliers = Snapshot.of(on_spheres(rng, np.geomspace(1e11, 5e12, far)), 0, 100 / count, 2)
    done = attempt(Workload(workloads.blob(rng, count - far) + outliers), driftwell, tmp_path)
    assert done.returncode == status and ("resolve kicks" in done.stderr) == (status == 2)


def test_far_outliers_are_refused_in_a_new_input_and_go_on_in_a_run(rng, evolve, driftwell, tmp_path):
    workload = workloads.outliers(rng, 20_000)
    assert attempt(workload, driftwell, tmp_path).returncode == 2
    moved_on = evolve(evolve(workload, 0).path, 1, "--physics-version", 6, "--new-grid", "--forces")
    assert WARNING in moved_on.stderr and meets(direct.errors(moved_on.snapshot(), workload, range(0, 19_600, 20))[0])


def test_a_small_far_clump_is_not_taken_for_outliers(rng, evolve):
    for before in range(1000, 20_000, 4000):  # Its IDs decide whether it has a part in the first, rough estimate.
        clump, rest = workloads.blob(rng, 30, 0.15, centre=[4e12, 0, 0]), workloads.blob(rng, 20_000)
        assert WARNING not in evolve(Workload(rest[:before] + clump + rest[before:]), 1).stderr


def test_a_few_comets_among_many_bodies_get_a_grid_that_resolves_their_kicks(rng, evolve, applied_errors):
    radii = np.r_[rng.uniform(1, 30, 190), np.full(10, 1e4)]
    bodies = Snapshot.of([[0, 0, 0]], 0, 1) + Snapshot.of(on_spheres(rng, radii), 0, 1e-4)
    assert applied_errors(evolve(Workload(bodies, 1e-12, 1e-3, 4 * np.pi**2), 0).path).max() < 1e-3


def test_a_star_may_lose_its_recoil_from_dust(rng, driftwell, tmp_path):
    bodies = Snapshot.of([[0, 0, 0]], 0, 1) + Snapshot.of(on_spheres(rng, rng.uniform(1, 3, 200)), 0, 1e-24)
    assert attempt(Workload(bodies, 1e-4, 1e-3, 4 * np.pi**2), driftwell, tmp_path).returncode == 0


def test_pulls_that_cancel(rng, evolve):
    """A zoom region within a thousand times its mass of heavy particles, and a thick shell."""
    fine, coarse = (on_spheres(rng, 10 * np.cbrt(volumes)) for volumes in (rng.random(200_000), rng.uniform(1, 1000, 50_000)))
    zoom = Snapshot.of(fine, 0, 1 / len(fine)) + Snapshot.of(coarse, 0, 999 / len(coarse), 2)
    shell = Snapshot.of(on_spheres(rng, 20 * np.cbrt(rng.uniform(0.5, 1, 250_000))), 0, 4e-4)
    for workload in Workload(zoom), Workload(shell):
        found, truth = (evolve(workload, 0, "--forces", "--accuracy", accuracy).snapshot().acceleration
                        for accuracy in (1e-3, 3e-5))
        assert meets(np.linalg.norm(found - truth, axis=1) / np.linalg.norm(truth, axis=1))


def test_a_large_heap_of_point_masses(rng, evolve):
    workload = Workload(workloads.blob(rng, 5000) + Snapshot.of(np.full((5000, 3), 3.0), 0, 0.02), 1e-12, 1e-5,
                        ends_in_zeros=True)
    start = evolve(workload, 0, "--forces")
    snapshot = start.snapshot()
    assert np.isfinite(snapshot.acceleration).all() and np.isfinite(snapshot.potential).all()
    assert meets(direct.errors(snapshot, workload, range(0, 10_000, 20))[0])
    assert len(evolve(workload, 1).lines) == 2


@pytest.mark.parametrize("kernel", ["spline", "plummer"])
@pytest.mark.parametrize("masses", [[0.02] * 2, [0.02] * 3000, [0.02, 0]], ids=["pair", "heap", "tracer"])
def test_point_masses_on_one_point_get_their_potential_or_are_refused(masses, kernel, rng, evolve, driftwell, tmp_path):
    snapshot = workloads.blob(rng, 500) + Snapshot.of(np.full((len(masses), 3), 3.0), 0, masses)
    workload = Workload(snapshot, 1e-12, 1e-5, kernel=kernel, ends_in_zeros=True)
    forces, potentials = direct.errors(evolve(workload, 0, "--forces").snapshot(), workload, range(400, 502))
    assert meets(forces) and potentials.max() < 1e-3
    there = evolve(workload, 3)
    assert evolve(there.path, 3, "--backward").digests == there.digests[::-1]
    done = driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", snapshot), *Workload(snapshot, 1e-30, 1e-5).flags(),
                     "--accept-zero-rows", "--steps", 0, "--out", "/dev/null", check=False)
    assert done.returncode == 2 and "on one point" in done.stderr


def test_tracers_may_start_from_one_point_whatever_the_softening(rng, evolve):
    tracers = Snapshot.of(np.full((10, 3), 3.0), rng.normal(0, 10, (10, 3)), 0)
    assert len(evolve(Workload(workloads.blob(rng, 500) + tracers, 1e-30, 1e-5, ends_in_zeros=True), 1).lines) == 2
