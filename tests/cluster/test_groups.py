"""The catalogue gives the satellites that direct unbinding does, on any split."""

import numpy as np
import pytest

import driftwell as client
from support import satellites
from support.queries import as_snapshot, fetch
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob, on_spheres

SOFTENING = 0.05


def connect(pool):
    return client.connect(pool.servers[0].url, pool.token, progress=False)


@pytest.fixture
def serve(start_pool, tmp_path):
    def start(world):
        ic = write_hdf5(tmp_path / "ic.hdf5", world)
        return connect(start_pool("--ic", ic, *Workload(world, SOFTENING).flags(), "--steps", 0, "--stay"))

    return start


def test_satellites_of_a_live_host_keep_their_ids_on_any_split(start_pool):
    flags = ("--ic", satellites.family(2, 5, 14_000), "--dt", 0.004, "--substeps", 100, "--accuracy", 0.01,
             "--steps", 1, "--stay")
    pool = start_pool(*flags, "--servers", 2)
    other = start_pool(*flags, "--servers", 3, "--balance", "scrambled", name="other")
    steps = [connect(pool).wait(step) for step in (0, 1)]
    start, now = (as_snapshot(step.particles()) for step in steps)
    first, later = (step.groups(min_count=100) for step in steps)
    assert first.ids.tolist() == [1, 2, 3, 4, 5, 6] == sorted(later.ids), "no piece of the disc passes for a satellite"
    assert first.hosts[0] == 0 and first.hosts[1] == 1
    for galaxy in range(2, 7):  # They are in the order of their masses.
        own, row = start.id >> 40 == galaxy, later.ids.tolist().index(galaxy)
        bound, centre = satellites.remnant(start[own], now[own], satellites.FAMILY_SOFTENING, passes=20)
        assert np.linalg.norm(later.centres[row] - centre) < satellites.half_mass_radius(bound, centre) / 2
        members = steps[1].particles(group=galaxy)
        assert members.masses.sum() == pytest.approx(later.masses[row]) and len(members.ids) == later.counts[row]
        assert members.masses[members.ids >> 40 == galaxy].sum() == pytest.approx(bound.mass.sum(), rel=0.05)
        assert later.masses[row] < 1.15 * bound.mass.sum(), "it captures little of its host"
        lost = np.setdiff1d(steps[0].particles(group=galaxy).ids, members.ids)
        np.testing.assert_array_equal(steps[1].particles(debris=galaxy).ids, lost)
    assert steps[1].sums(not_group=later.ids).count == len(now) - later.counts.sum()
    with pytest.raises(client.BadRequest, match="no group 99"):
        steps[1].sums(group=99)

    other.wait_for_step(1)
    for kind, parameters in ("groups", {}), ("sums", dict(debris=[2, 3], sample=0.5)):
        assert len({fetch(each, f"steps/1/{kind}", **parameters).body for each in (pool, other)}) == 1


def test_stripped_satellites_among_their_debris(serve, tmp_path):
    n, worlds, remnants = 2000, [], []
    for seed in 0, 1, 3, 4, 6, 7, 9, 10:
        outputs, softening = satellites.strip(seed, tmp_path, n, outputs=2)
        factor, place = SOFTENING / softening, (3000 * seed, 0, 0)
        start, now = (Snapshot.of(world.position * factor + place, world.velocity, world.mass * factor, world.type)
                      for world in outputs[:2])
        worlds.append(now)
        remnants.append(satellites.remnant(start, now, SOFTENING))
    groups = serve(sum(worlds[1:], worlds[0])).groups()
    survivors = [(bound, centre) for bound, centre in remnants if len(bound) >= 100]
    assert len(survivors) >= 4 and len(groups.ids) <= len(remnants)
    for bound, centre in survivors:
        nearest = np.linalg.norm(groups.centres - centre, axis=1).argmin()
        assert groups.masses[nearest] == pytest.approx(bound.mass.sum(), rel=0.05)


def test_satellites_of_a_hundred_particles_in_a_large_host(serve):
    """Some lie on one axis through the host's centre. Two of those overlap."""
    rng, n, count = np.random.default_rng(4), 400_000, 115
    places = on_spheres(rng, np.geomspace(25, 200, 30))
    places[::3, :2] = 0
    bodies = [blob(rng, count, 100 * count / n, rng.uniform(0.2, 0.6), place) for place in places]
    remnants = [satellites.unbind(body, np.inf, body.velocity.mean(axis=0), SOFTENING) for body in bodies]
    for body in bodies:
        body.velocity += rng.normal(0, 80, 3)
    run = serve(sum(bodies, blob(rng, n, 100, 30)))
    named = [(n + 1 + k * count, n + (k + 1) * count) for k in range(len(bodies))]
    second = int(np.abs(places - (0, 0, 22.15)).sum(axis=1).argmin())
    assert np.sort(np.linalg.norm(places - places[second], axis=1))[1] < 1.1
    for sources in named, [named[second]], None:
        groups = run.groups(sources=sources)
        assert groups.sampled.tolist() == [1] + [0] * len(bodies)
        for place, bound in zip(places, remnants):
            nearest = np.linalg.norm(groups.centres - place, axis=1).argmin()
            assert groups.masses[nearest] == pytest.approx(bound.mass.sum(), rel=0.05)
    host = run.particles(group=1, sources=sources, fields="masses")  # It is fetched in pieces.
    assert host.masses.sum() == pytest.approx(groups.masses[0], rel=0.02)
    assert len(run.particles(cut={"energy": (None, 0)}, fields="ids").ids) == run.sums(cut={"energy": (None, 0)}).count


def test_sampled_groups_of_unequal_particles_have_the_right_counts(serve):
    rng = np.random.default_rng(5)
    light = blob(rng, 30_000, 1, 0.5, (40, 0, 0))
    light.velocity += (0, 300, 0)
    groups = serve(blob(rng, 70_000, 100, 10) + light).groups(min_count=100)
    assert groups.sampled[0] and groups.counts == pytest.approx([70_000, 30_000], rel=0.03)


@pytest.mark.parametrize("ic, count", [("plummer:n=2", 0), ("plummer:n=120", 1), ("collapse:n=20000", 1),
                                       ("galaxy:n=30000,black_hole_mass=0.01", 1), ("merger:n=30000", 2)])
def test_smooth_systems_have_no_satellites(start_pool, ic, count):
    run = connect(start_pool("--ic", ic, "--steps", 0, "--servers", 2, "--stay"))
    groups = run.groups()
    assert len(groups.ids) == count
    assert count == 0 or groups.masses.sum() == pytest.approx(run.sums().mass, rel=0.05)


def test_satellites_that_have_merged_are_one_group(start_pool, tmp_path):
    rng = np.random.default_rng(6)
    pair = blob(rng, 600, 2, 0.7, (60, 0, -4)) + blob(rng, 400, 4 / 3, 0.7, (60, 0, 4))
    pair.velocity += (0, 220, 0)
    world = pair + blob(rng, 6000, 100, 30)
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), "--G", Workload.G, "--softening", 0.2,
                      "--dt", 0.001, "--substeps", 400, "--accuracy", 0.01, "--steps", 1, "--servers", 2, "--stay")
    before, after = (connect(pool).wait(step) for step in (0, 1))
    assert before.groups().ids.tolist() == [1, 2, 3] and len(after.groups().ids) == 2
    own = as_snapshot(after.particles())[:len(pair)]
    bound = satellites.unbind(own, np.inf, np.median(own.velocity, axis=0), 0.2)
    assert after.groups().masses[1] == pytest.approx(bound.mass.sum(), rel=0.05)


@pytest.mark.parametrize("seed, galaxy", [(103, 2), (108, 5), (302, 6)],
                         ids=["ploughing through its host", "being stripped", "near its end"])
def test_a_satellite_keeps_its_own_particles_and_takes_no_others(start_pool, seed, galaxy):
    pool = start_pool("--ic", satellites.family(seed, 10, 40_000), "--dt", 0.002, "--substeps", 150, "--accuracy", 0.01,
                      "--steps", 1, "--servers", 2, "--stay")
    steps = [connect(pool).wait(step) for step in (0, 1)]
    bound, _ = satellites.remnant(*(as_snapshot(step.particles(galaxy=galaxy)) for step in steps),
                                  satellites.FAMILY_SOFTENING, passes=20)
    assert steps[1].sums(group=galaxy).mass == pytest.approx(bound.mass.sum(), rel=0.05)
