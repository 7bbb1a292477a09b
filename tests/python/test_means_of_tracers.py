"""Means go by mass, and by count where all the particles are massless."""

import numpy as np
import pytest

import driftwell as client
from support.pool import Pool
from support.snapshots import write_hdf5
from support.workloads import Workload, blob

EDGES = np.linspace(0, 12, 7)
RINGS = dict(centre=(0, 0, 0), rmax=12, bins=6, scale="linear")


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    rng, folder = np.random.default_rng(3), tmp_path_factory.mktemp("tracers")
    host, tracers = blob(rng, 500, 1, 1), blob(rng, 3000, 1, 6, type=4)
    near = np.linalg.norm(host.position, axis=1, keepdims=True)
    host.position *= np.minimum(1, 3 / near)
    host.mass *= rng.uniform(1, 9, 500)
    tracers.mass[:] = 0
    tracers.velocity += (50, 20, -30)
    flags = Workload(host + tracers, 0.1, dt=1e-7, ends_in_zeros=True).flags()
    with Pool(folder / "run", "--ic", write_hdf5(folder / "ic.hdf5", host + tracers), *flags, "--steps", 0, "--stay",
              "--servers", 2) as pool:
        pool.wait_for_step(0)
        yield client.connect(pool.servers[0].url, pool.token, progress=False)


def averages(particles, cells, count, values):
    """The mean and the dispersion in each cell."""

    def of(inside):
        if not inside.any():
            return np.nan, np.nan
        weights = particles.masses[inside] if particles.masses[inside].any() else None
        mean = np.average(values[inside], weights=weights)
        return mean, np.sqrt(np.average(abs(values[inside] - mean)**2, weights=weights))

    return np.array([of(cells == cell) for cell in range(count)]).T


def check(found, wanted):
    assert np.isfinite(wanted).any()
    np.testing.assert_allclose(np.reshape(found, np.shape(wanted)), wanted, rtol=1e-8, atol=1e-8)


@pytest.mark.parametrize("types", [[4], None])
def test_profiles_and_histograms(run, types):
    particles = run.particles(types=types)
    x, v = particles.coordinates, particles.velocities
    r = np.linalg.norm(x, axis=1)
    shells, vr = np.digitize(r, EDGES) - 1, (x * v).sum(axis=1) / r
    profile = run.profile(**RINGS, kinematics=True, mean="vx", types=types)
    assert profile.mass[-1] == 0 and (profile.mass[0] > 0) == (types is None)
    check([profile.mean_vx, profile.dispersion_vx], averages(particles, shells, 6, v[:, 0]))
    check([profile.radial_velocity, profile.radial_dispersion], averages(particles, shells, 6, vr))
    check(profile.tangential_speed**2, averages(particles, shells, 6, (v**2).sum(axis=1) - vr**2)[0])
    for histogram in (run.histogram("r", (0, 12), xbins=6, mean="vx", types=types),
                      run.series("histogram", x="r", xrange=(0, 12), xbins=6, mean="vx", types=types)):
        check([histogram.mean_vx, histogram.dispersion_vx], averages(particles, shells, 6, v[:, 0]))
    rings, place = np.digitize(np.hypot(x[:, 0], x[:, 1]), EDGES) - 1, x[:, 0] + 1j * x[:, 1]
    check(run.profile(**RINGS, geometry="cylindrical", fourier=2, types=types).fourier_amplitude[:, 2],
          abs(averages(particles, rings, 6, (place / abs(place))**2)[0]))


@pytest.mark.parametrize("types", [[4], None])
@pytest.mark.parametrize("weight", ["mass", "count"])
def test_projections(run, types, weight):
    particles = run.particles(types=types)
    column, row = (np.digitize(particles.coordinates[:, :2], np.linspace(-20, 20, 9)) - 1).T
    pixels = np.where((0 <= column) & (column < 8), 8 * row + column, -1)
    view = run.projection(centre=(0, 0, 0), width=40, pixels=8, mean="vz", weight=weight, types=types)
    check([view.mean_vz, view.dispersion_vz], averages(particles, pixels, 64, particles.velocities[:, 2]))


def test_sums(run):
    tracers, sums = run.particles(types=[4]), run.sums(types=[4], centre=(1, 2, 3), velocity=(4, 5, 6), pole=(1, 1, 0))
    check([sums.centre_of_mass, sums.mean_velocity],
          [tracers.coordinates.mean(axis=0), tracers.velocities.mean(axis=0)])
    assert sums.mass == sums.kinetic_energy == 0 and not sums.momentum.any()
    everything = run.particles()
    check(run.sums().mean_velocity, np.average(everything.velocities, axis=0, weights=everything.masses))
    assert np.isnan(run.sums(types=[5]).mean_velocity).all()
