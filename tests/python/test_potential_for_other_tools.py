"""The field at given points is that of a direct sum, and an expansion is galpy's."""

import json

import numpy as np
import pytest

import driftwell
from support import direct, program
from support.pool import Pool
from support.queries import fetch
from support.snapshots import Snapshot, read_hdf5
from support.workloads import Workload

RUN = ("--ic", "encounter:n=2e4,softening=0.2,separation=80,2.mass_factor=0.1",
       "--external", "plummer:mass=5,scale=30")
CENTRE = np.array([3.0, 5, -1])


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("field") / "run", *RUN, "--steps", 0, "--stay", "--servers", 3) as started:
        started.wait_for_step(0)
        yield started


@pytest.fixture(scope="module")
def step(pool):
    return driftwell.connect(pool.servers[0].url, pool.token).at(0)


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    out = tmp_path_factory.mktemp("world") / "world.hdf5"
    program.driftwell("evolve", *RUN, "--steps", 0, "--threads", 1, "--out", out)
    return read_hdf5(out)


def own_field(world, points):
    return direct.field(Snapshot.of(points, mass=0) + world, Workload(None, 0.2), np.arange(len(points)))[:2]


def test_the_field_is_a_direct_sum(pool, step, world, tmp_path):
    points = np.vstack([np.random.default_rng(1).normal(0, 50, (40, 3)), world.position[::2000] + 0.1])
    acceleration, potential = own_field(world, points)
    softened = np.sqrt((points**2).sum(axis=1) + 30**2)
    acceleration -= Workload.G * 5 * points / softened[:, None]**3
    found = step.field(points)
    errors = np.linalg.norm(found.acceleration - acceleration, axis=1)
    assert (errors < 1e-4 * np.linalg.norm(acceleration, axis=1)).all()
    np.testing.assert_allclose(found.potential, potential - Workload.G * 5 / softened, rtol=1e-6)

    np.savetxt(tmp_path / "points", points)
    printed = program.driftwell("query", "--from", pool.dir, "field", "--points", tmp_path / "points").stdout
    assert json.loads(printed)["acceleration"] == found.acceleration.tolist()
    np.savetxt(tmp_path / "numbered", np.ones((6, 4)))
    refused = program.driftwell("query", "--from", pool.dir, "field", "--points", tmp_path / "numbered", check=False)
    assert refused.returncode == 2 and "a line of 4 numbers" in refused.stderr
    with pytest.raises(driftwell.DriftwellError, match="at most"):
        step.field(np.zeros((10_001, 3)))


def test_the_coefficients_are_galpys(step, world):
    """With the pole along y, the frame's x, y and z are the run's x, -z and y."""
    potential = pytest.importorskip("galpy.potential")
    halo = world[world.type == 1]
    x, y, z = (halo.position - CENTRE).T
    expected = potential.scf_compute_coeffs_nbody(np.array([x, -z, y]), 13, 8, mass=halo.mass, a=25)
    found = step.expansion(25, nmax=12, lmax=7, centre=CENTRE, pole=(0, 1, 0), types=[1])
    np.testing.assert_allclose([found.cos_coefficients, found.sin_coefficients], expected, rtol=1e-10, atol=1e-11)


def test_galpy_gets_the_true_potential(step, world):
    pytest.importorskip("galpy")
    host = world[world.id >> np.uint64(40) == 1]
    centre = np.median(host.position[host.type == 3], axis=0)
    expected = own_field(host, [centre + [30 * np.cos(1), 30 * np.sin(1), 20]])[1][0]
    for sample, tolerance in (None, 0.01), (0.25, 0.05):
        handed_over = step.expansion(15, centre=centre, galaxy=1, sample=sample).to_galpy()
        assert handed_over(30 / 8, 20 / 8, phi=1) == pytest.approx(expected, rel=tolerance)


def test_the_bits_do_not_depend_on_the_split(pool, start_pool):
    other = start_pool(*RUN, "--steps", 0, "--stay", "--servers", 2)
    other.wait_for_step(0)
    for kind, parameters in ("field", dict(points=CENTRE)), ("expansion", dict(scale=9, nmax=4, lmax=3)):
        assert fetch(pool, f"steps/0/{kind}", **parameters).body == fetch(other, f"steps/0/{kind}", **parameters).body
