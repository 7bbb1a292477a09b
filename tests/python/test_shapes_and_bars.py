"""`shape`, `pattern-speed`, and the M200 and Vmax of groups, against known answers."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import driftwell
from support import program
from support.pool import Pool
from support.queries import fetch
from support.snapshots import Snapshot, write_hdf5
from support.spheres import plummer
from support.workloads import on_spheres

CENTRE, MOTION = np.array([300.0, -20, 10]), np.array([0.3, 0.1, -0.2])
TILT = np.linalg.qr(np.random.default_rng(0).normal(size=(3, 3)))[0]  # Its rows are the stretched sphere's axes.
SPEED, ANGLE = 0.7, 0.4
HALO, TRACERS, SHEET, BAR = 1, 3, 4, 2  # Their types.


def stretched(rng: np.random.Generator, count: int, mass: float, type: int) -> Snapshot:
    """Hernquist's sphere, stretched to 1 : 0.8 : 0.6."""
    roots = np.sqrt(rng.uniform(0, 0.9, count))
    return Snapshot.of(on_spheres(rng, roots / (1 - roots)) * (1, 0.8, 0.6) @ TILT + CENTRE, 0, mass / count, type)


def bar(rng: np.random.Generator, count: int) -> Snapshot:
    """Its figure turns at SPEED, while its particles stream along ellipses at twice that. It is a steady flow, in which
    the mean angular velocity of the particles is far from the pattern's."""
    u, v, z = rng.normal(size=(3, count)) * [[1], [0.4], [0.1]]
    du, dv = 2 * SPEED * -v / 0.4 - SPEED * v, 2 * SPEED * 0.4 * u + SPEED * u
    turn = np.array([[np.cos(ANGLE), np.sin(ANGLE), 0], [-np.sin(ANGLE), np.cos(ANGLE), 0], [0, 0, 1]])
    return Snapshot.of(np.c_[u, v, z] @ turn, np.c_[du, dv, 0 * z] @ turn + MOTION, 1e-9 / count, BAR)


@pytest.fixture(scope="module")
def flags(tmp_path_factory: Any) -> tuple[Any, ...]:
    rng = np.random.default_rng(1)
    sheet = Snapshot.of(rng.normal(size=(20_000, 3)) * (1, 0.5, 0) + (0, 500, 0), 0, 1e-12, SHEET)
    world = stretched(rng, 300_000, 1, HALO) + stretched(rng, 50_000, 0, TRACERS) + sheet + bar(rng, 100_000)
    path = write_hdf5(tmp_path_factory.mktemp("ic") / "ic.hdf5", world)
    return "--ic", path, "--G", 43007.1, "--softening", 0.05, "--dt", 1e-5, "--steps", 0, "--stay"


@pytest.fixture(scope="module")
def pool(flags: tuple[Any, ...], tmp_path_factory: Any) -> Iterator[Any]:
    with Pool(tmp_path_factory.mktemp("shapes") / "run", *flags, "--servers", 3) as started:
        started.wait_for_step(0)
        yield started


def run_of(pool: Any) -> Any:
    return driftwell.connect(pool.servers[0].url, pool.token, progress=False)


def test_a_stretched_sphere_has_its_ratios_and_axes(pool: Any) -> None:
    shape = run_of(pool).shape(CENTRE, rmin=0.5, rmax=12, bins=3, types=[HALO])
    assert shape.converged.all() and shape.units["edges"] == "kpc"
    assert shape.axis_ratios == pytest.approx(np.tile([0.8, 0.6], (3, 1)), abs=0.01)
    assert np.abs(np.einsum("sij,ij->si", shape.axes, TILT)).min() > np.cos(np.radians(3))
    assert shape.mass == pytest.approx(np.diff((shape.edges / (1 + shape.edges)) ** 2) / 0.9, rel=0.03)
    assert shape.mass == pytest.approx(shape.count / 300_000)


def test_the_shapes_of_tracers_of_a_sheet_and_of_nothing(pool: Any) -> None:
    run, whole = run_of(pool), dict(bins=1, scale="linear")
    tracers = run.shape(CENTRE, 10, types=[TRACERS], **whole)
    assert tracers.axis_ratios[0] == pytest.approx([0.8, 0.6], abs=0.02) and tracers.mass[0] == 0
    assert run.shape((0, 500, 0), 3, **whole).axis_ratios[0] == pytest.approx([0.5, 0], abs=0.02)
    nothing = run.shape((0, -500, 0), 3, **whole)
    assert np.isnan(nothing.axis_ratios).all() and np.isnan(nothing.axes).all() and not nothing.converged.any()
    assert np.isnan(run.pattern_speed((0, -500, 0), 3).pattern_speed)


@pytest.mark.parametrize("kind, middle", [(HALO, CENTRE), (SHEET, (0, 500, 0)), (BAR, (0, 0, 0))])
def test_a_converged_shell_holds_its_count_wherever_its_centre_is(kind: int, middle: Any, pool: Any) -> None:
    """Beside a system, a fit may shrink toward a needle, and then changes by ever less in each round."""
    run, rng, checked = run_of(pool), np.random.default_rng(3), 0
    positions = run.particles(types=[kind], sample=0.2).coordinates
    for centre in middle + on_spheres(rng, np.geomspace(0.1, 30, 12)):
        shape = run.shape(centre, 1.5 * np.linalg.norm(centre - middle) + 1, bins=4, scale="linear", types=[kind],
                          sample=0.2)
        for shell in np.flatnonzero(shape.converged):
            lengths = np.maximum([1, *shape.axis_ratios[shell]], 1e-6)
            radii = np.linalg.norm((positions - centre) @ shape.axes[shell].T / lengths, axis=1)
            inside = np.sum((radii >= shape.edges[shell]) & (radii < shape.edges[shell + 1]))
            assert abs(inside - int(shape.count[shell])) <= 10 + 0.02 * inside, (centre, shell)
            checked += 1
    assert checked > 0


def test_narrow_shells_of_a_round_disc_converge(tmp_path: Path) -> None:
    """Each round gives such a shell many other particles, so its thickness never stands quite still."""
    disc = "galaxy:n=2e5,version=5,seed=3"
    with Pool(tmp_path / "run", "--ic", disc, "--steps", 0, "--stay", "--servers", 2) as pool:
        pool.wait_for_step(0)
        shape = run_of(pool).shape((0, 0, 0), rmin=2, rmax=16, bins=32, types=[2])
    assert shape.converged.mean() > 0.5
    assert np.median(shape.axis_ratios[:, 0]) > 0.9


def test_the_speed_of_a_bar_is_not_that_of_its_particles(pool: Any) -> None:
    run = run_of(pool)
    found = run.pattern_speed((0, 0, 0), 3, velocity=MOTION)
    assert found.pattern_speed == pytest.approx(SPEED, rel=0.02) and found.angle == pytest.approx(ANGLE, abs=0.01)
    assert found.amplitude > 0.4 and found.units["pattern_speed"] == "(km/s)/kpc"
    from_below = run.pattern_speed((0, 0, 0), 3, velocity=MOTION, pole=(0, 0, -1))
    assert (from_below.pattern_speed, from_below.angle) == pytest.approx((-found.pattern_speed, -found.angle))
    far_too_wide = run.pattern_speed((0, 0, 0), 3000, velocity=MOTION, types=[BAR])
    assert far_too_wide.pattern_speed == pytest.approx(SPEED, rel=0.02)
    assert run.pattern_speed((0, 0, 0), 3, m=4, velocity=MOTION).pattern_speed == pytest.approx(SPEED, rel=0.05)


def test_any_pool_and_the_command_line_give_the_same_bits(pool: Any, flags: tuple[Any, ...],
                                                          start_pool: Callable[..., Any]) -> None:
    other = start_pool(*flags, "--servers", 2, "--balance", "scrambled")
    other.wait_for_step(0)
    for kind, words in {"shape": dict(centre="300,-20,10", rmax=9, bins=4), "pattern-speed": dict(rmax=3)}.items():
        printed = program.driftwell("query", "--from", other.dir, kind, *(f"{name}={words[name]}" for name in words))
        assert json.loads(printed.stdout) == json.loads(fetch(pool, f"steps/0/{kind}", **words).body)


@pytest.mark.parametrize("query, words", [
    ("shape", "rmax"), ("shape?rmax=1&bins=33", "32"), ("shape?rmax=1&rmin=2", "rise"),
    ("shape?rmax=1&galaxy=9", "galaxy"),
    ("pattern-speed", "rmax"), ("pattern-speed?rmax=1&m=0", "m"), ("pattern-speed?rmax=1&rmin=-1", "negative"),
    ("groups?hubble=0", "hubble")])
def test_senseless_requests_are_refused(query: str, words: str, pool: Any) -> None:
    answer = pool.request(f"/v1/steps/0/{query}")
    assert answer.status == 400 and words in json.loads(answer.body)["error"]


def test_series_follow_a_bar_that_forms_in_a_moving_disc(start_pool: Callable[..., Any]) -> None:
    """The disc is too cold and too heavy to stay round."""
    run = run_of(start_pool("--ic", "encounter:galaxies=1,n=2e4,1.halo_mass=30,1.bulge_mass=0.3,x=40,vy=100",
                            "--dt", 0.001, "--substeps", 2, "--steps", 250, "--servers", 2, "--stay"))
    rows = dict(first=244, last=250, follow={"galaxy": 1}, types=[2], rmax=5)
    bars = run.series("pattern_speed", **rows)
    assert bars.amplitude.min() > 0.15

    # A tracked centre wanders against its velocity, which turns the bar too. So the frame must move steadily.
    centre, velocity, times = bars.followed_centre[-1], bars.followed_velocity[-1], bars.times - bars.times[-1]
    steady = [run.at(int(step)).pattern_speed(centre + velocity * time, 5, velocity=velocity, types=[2])
              for step, time in zip(bars.steps, times)]
    assert steady[-1].pattern_speed == bars.pattern_speed[-1]
    for one, other in zip(steady, steady[1:]):
        turn = (other.angle - one.angle) % np.pi
        assert (one.pattern_speed + other.pattern_speed) / 2 == pytest.approx(turn / (other.time - one.time), rel=0.02)

    shapes = run.series("shape", bins=1, scale="linear", **rows)
    assert (shapes.axis_ratios[:, 0, 0] < 0.8).all() and (np.abs(shapes.axes[:, 0, 2, 2]) > 0.98).all()
    long_axes = shapes.axes[:, 0, 0]
    assert np.abs(np.sin(np.arctan2(long_axes[:, 1], long_axes[:, 0]) - bars.angle)).max() < 0.2


@pytest.mark.parametrize("count", [20_000, 150_000])
def test_m200_and_vmax_of_plummer_spheres(count: int, start_pool: Callable[..., Any], tmp_path: Path) -> None:
    """The larger is measured in a sample. `plummer` puts the whole mass where a true sphere has 99% of it."""
    rng, G, masses, scales = np.random.default_rng(2), 43007.1, np.array([100, 10]), np.array([60, 5])
    spheres = [plummer(rng, size, mass, scale) for size, mass, scale in zip((count, 10_000), masses, scales)]
    host, other = (Snapshot.of(x + (offset, 0, 0), v * G**0.5, m) for (x, v, m), offset in zip(spheres, (0, 5000)))
    run = run_of(start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", host + other), "--G", G, "--softening", 0.1,
                            "--dt", 1e-5, "--steps", 1, "--stay", "--servers", 2))
    step, untruncated = run.wait(1), masses / 0.99
    groups = step.groups()
    assert groups.vmax == pytest.approx(np.sqrt(G * untruncated / scales * 2 / 3**1.5), rel=0.015)
    assert groups.vmax_radii == pytest.approx(2**0.5 * scales, rel=0.15)
    for hubble in 70, 300:
        # The mean density within r is that of the whole mass in a sphere of the radius hypot(r, scale).
        hypot = (G * untruncated / (100 * (hubble / 1000) ** 2)) ** (1 / 3)
        within = untruncated * (1 - (scales / hypot) ** 2) ** 1.5
        assert step.groups(hubble=hubble).m200 == pytest.approx(within, rel=0.04)
    assert step.groups(hubble=1).m200 == pytest.approx(groups.masses) and not step.groups(hubble=1e7).m200.any()
    assert (groups.units["m200"], groups.units["vmax"], groups.units["vmax_radii"]) == ("1e10*Msun", "km/s", "kpc")
    assert np.array_equal(run.series("groups").vmax[1], groups.vmax)
