"""A series of expansions is a potential in which orbits follow the run's own tracers."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest

import driftwell
from support.pool import Pool
from support.runs import Runs
from support.snapshots import Snapshot, write_hdf5
from support.spheres import plummer

STEPS, TRACER = 40, 3


def run_of(pool: Any) -> Any:
    return driftwell.connect(pool.servers[0].url, pool.token, progress=False)


@pytest.fixture(scope="module")
def run(tmp_path_factory: Any) -> Iterator[Any]:
    """A satellite with a fifth of its host's mass passes it, and pulls it aside. Tracers circle the host."""
    folder, rng = tmp_path_factory.mktemp("passage"), np.random.default_rng(3)
    host, (x, v, m) = Snapshot.of(*plummer(rng, 30_000, 1, 1)), plummer(rng, 6000, 0.2, 0.3)
    radii, angles = rng.uniform(1.5, 3, 100), rng.uniform(0, 2 * np.pi, 100)
    outward, around = (np.c_[np.cos(angles + turn), 0 * angles, np.sin(angles + turn)] for turn in (0, np.pi / 2))
    tracers = Snapshot.of(radii[:, None] * outward, (radii / (1 + radii**2) ** 0.75)[:, None] * around, 0, TRACER)
    world = host + tracers + Snapshot.of(x + (-7, 5, 0), v + (0.7, 0, 0), m)
    world.id[:] = np.arange(1, len(world) + 1) + (np.repeat([1, 2], [30_100, 6000]) << 40)
    with Pool(folder / "run", "--ic", write_hdf5(folder / "ic.hdf5", world), "--G", 1, "--softening", 0.05,
              "--dt", 0.05, "--substeps", 10, "--steps", STEPS, "--keep-every", 1, "--servers", 2, "--stay") as pool:
        yield run_of(pool)


@pytest.fixture(scope="module")
def galaxies(run: Any) -> list[Any]:
    return [run.series("expansion", follow={"galaxy": number}, galaxy=number, scale=scale, nmax=8,
                       lmax=4).to_potential() for number, scale in ((1, 1.5), (2, 0.5))]


@pytest.fixture(scope="module")
def tracks(run: Any) -> Any:
    return run.series("tracks", ids=run.wait(0).particles(types=[TRACER]).ids, every=10)


def misses(potential: Any, tracks: Any) -> Any:
    found = potential.orbits(tracks.coordinates[0], tracks.velocities[0], tracks.times)
    return np.linalg.norm(found.coordinates[-1] - tracks.coordinates[-1], axis=1)


def test_orbits_follow_the_tracers(galaxies: list[Any], tracks: Any) -> None:
    """They go round about once, at a radius of about 2. Single particles scatter them in the run, so the misses fall
    as the root of their number."""
    host, satellite = galaxies
    both, alone = misses(host + satellite, tracks), misses(host, tracks)
    assert np.median(both) < 0.12 and both.max() < 0.4
    assert np.median(alone) > 5 * np.median(both)


def test_the_frame_accelerates(galaxies: list[Any], tracks: Any) -> None:
    both, times = galaxies[0] + galaxies[1], tracks.times
    frames = [both.frame(time) for time in times]
    centres, velocities = (np.array([frame[name] for frame in frames])[:, None] for name in ("centre", "velocity"))
    assert np.linalg.norm(centres[-1]) > 0.5 and frames[0].units["velocity"] == tracks.units["velocities"]
    inertial = both.orbits(tracks.coordinates[0], tracks.velocities[0], times)
    relative = both.orbits(tracks.coordinates[0] - centres[0], tracks.velocities[0] - velocities[0], times,
                           in_frame=True)
    assert relative.coordinates + centres == pytest.approx(inertial.coordinates, abs=1e-9)

    # The field in the frame, with the frame's own acceleration, is how fast such an orbit's velocity changes.
    time, pause = times[1] + 0.2, 1e-3
    short = both.orbits((2, 0, 0), (0, 0, 0), time + pause * np.arange(3), in_frame=True)
    pull = both.field(short.coordinates[1], time + pause, in_frame=True).acceleration[0]
    assert (short.velocities[2, 0] - short.velocities[0, 0]) / (2 * pause) == pytest.approx(pull, abs=1e-4)
    assert np.linalg.norm(both.frame(time).acceleration) > 1e-3

    back = both.orbits(inertial.coordinates[-1], inertial.velocities[-1], times[::-1])
    assert back.coordinates[-1] == pytest.approx(tracks.coordinates[0], abs=1e-9)


@pytest.mark.parametrize("direction", ["--forward", "--backward"])
def test_a_wandering_nucleus_does_not_shake_the_frame(direction: str, start_pool: Callable[..., Any]) -> None:
    run = run_of(start_pool("--ic", "galaxy:n=10000", direction, "--steps", 4, "--keep-every", 1, "--stay"))
    rows = run.series("expansion", follow={"group": 1}, scale=20)
    potential, true = rows.to_potential(), run.wait(2).field([(30, 0, 0)]).acceleration[0]
    assert np.linalg.norm(np.diff(rows.followed_centre, axis=0), axis=1).max() > 0
    for time in np.linspace(rows.times[0], rows.times[-1], 11):
        assert np.linalg.norm(potential.frame(time).velocity) < 2
        pull = potential.field((30, 0, 0), time, in_frame=True).acceleration[0]
        assert np.linalg.norm(pull - true) < 0.2 * np.linalg.norm(true)


def test_at_a_step_it_is_galpys_potential(run: Any) -> None:
    options = dict(scale=2, nmax=6, lmax=5, centre=(0.5, 0.2, -0.3), sample=0.5)
    rows = run.series("expansion", first=19, last=20, **options)
    galpy = run.wait(20).expansion(**options).to_galpy(ro=1, vo=run.status()["run"]["units"]["velocity_cm_s"] / 1e5)
    points = np.random.default_rng(4).normal(0, 3, (20, 3))
    found = rows.to_potential().field(points + options["centre"], rows.times[1])
    places = [dict(R=np.hypot(x, y), z=z, phi=np.arctan2(y, x), use_physical=False) for x, y, z in points]
    assert found.potential == pytest.approx([galpy(place.pop("R"), place.pop("z"), **place)
                                             for place in map(dict, places)])
    assert found.acceleration[:, 2] == pytest.approx([galpy.zforce(place.pop("R"), place.pop("z"), **place)
                                                      for place in places])
    turned = run.series("expansion", first=19, last=20, pole=(1, -2, 0.5), **options).to_potential()
    assert turned.field(points + options["centre"], rows.times[1]).acceleration == pytest.approx(found.acceleration)


def test_what_it_cannot_know_is_refused(run: Any, galaxies: list[Any], start_pool: Callable[..., Any]) -> None:
    with pytest.raises(driftwell.BadRequest, match="outside the series"):
        galaxies[0].orbits((2, 0, 0), (0, 0.5, 0), [0, 21])
    with pytest.raises(driftwell.BadRequest, match="shape"):
        galaxies[0].field([1, 2], 0)
    with pytest.raises(driftwell.BadRequest, match="two steps"):
        run.series("expansion", last=0, scale=1).to_potential()

    other = run_of(start_pool("--ic", "plummer:n=1000", "--external", "plummer:mass=5,scale=30", "--steps", 1,
                              "--stay"))
    rows = other.series("expansion", scale=1)
    with pytest.raises(driftwell.BadRequest, match="external potentials"):
        rows.to_potential()
    pulls = [rows.to_potential(lambda points, time, k=k: -k * points).field((1, 2, 3), 0).acceleration for k in (0, 1)]
    assert (pulls[1] - pulls[0])[0] == pytest.approx([-1, -2, -3])


def test_a_branch_gives_its_parents_steps_their_own_external_potentials(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=300", "--external", "plummer:mass=5,scale=30", "--name", "held",
                           "--steps", 3, "--keep-every", 1, "--stay"))
    runs.wait_for("held")
    runs.operate("submit", "--branch", 2, "--name", "free", "--external", "none", "--steps", 4)
    runs.wait_for("free")
    free = driftwell.connect(runs.pool.servers[0].url, runs.pool.token, progress=False, run="free")
    with pytest.raises(driftwell.BadRequest, match="computed with external potentials"):
        free.series("expansion", 0, 2, scale=1).to_potential()
    with pytest.raises(driftwell.BadRequest, match="change at step 2"):
        free.series("expansion", 1, 3, scale=1).to_potential(lambda points, time: 0 * points)
    own = free.series("expansion", 2, 4, scale=1)
    pull = own.to_potential().field((300, 0, 0), own.times[1]).acceleration
    assert pull[0, 0] == pytest.approx(free.at(3).field((300, 0, 0)).acceleration[0, 0], rel=0.05)
