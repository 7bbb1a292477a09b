"""`bound` and `centres` find every satellite above the resolution that they state, on any split."""

import numpy as np
import pytest

import driftwell as client
from support import satellites
from support.queries import arrays
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob, galaxy, on_spheres

SOFTENING = 0.05


@pytest.fixture
def serve(start_pool, tmp_path):
    def start(world, servers=2):
        ic = write_hdf5(tmp_path / f"ic_{servers}.hdf5", world)
        pool = start_pool("--ic", ic, *Workload(world, SOFTENING).flags(), "--steps", 0, "--servers", servers, "--stay",
                          name=f"on_{servers}")
        pool.wait_for_step(0)
        return pool

    return start


def scaled(world, factor):
    """The same dynamics at another size, so that satellites with different softenings can share a run."""
    return Snapshot.of(world.position * factor, world.velocity, world.mass * factor, world.type)


@pytest.mark.parametrize("first_seed", range(0, 30, 6))
def test_stripped_satellites_against_direct_unbinding(first_seed, serve, tmp_path):
    n, worlds, remnants = 2000, [], []
    for seed in range(first_seed, first_seed + 6):
        outputs, softening = satellites.strip(seed, tmp_path, n, outputs=2)
        start, *later = (scaled(world[-n:], SOFTENING / softening) for world in outputs)
        worlds += later
        remnants += [satellites.remnant(start, world, SOFTENING, passes=20) for world in later]
    pool = serve(sum(worlds[1:], worlds[0]))

    errors = []
    for index, (bound, centre) in enumerate(remnants):
        found, peaks = (arrays(pool, kind, id_range=[index * n + 1, (index + 1) * n]) for kind in ("bound", "centres"))
        assert found["resolution_count"] == peaks["resolution_count"] == 100
        if len(bound) >= 100:
            radius = satellites.half_mass_radius(bound, centre)
            assert np.linalg.norm(found["centre"] - centre) < radius, index
            assert np.linalg.norm(peaks["centres"] - centre, axis=1).min() < radius, index
            errors.append(abs(found["mass"] / bound.mass.sum() - 1))
    assert len(errors) >= 4 and np.median(errors) < 0.03 and max(errors) < 0.25, errors


def test_satellites_as_small_as_the_stated_resolution(serve):
    """The host is too hot to be bound, and has the deepest potential. Each satellite is heavier than the last."""
    rng, count = np.random.default_rng(1), 620
    places = on_spheres(rng, np.geomspace(8, 2000, 14))
    bodies = [blob(rng, count, 0.1 * 1.05**k, rng.uniform(0.1, 0.4), place, type=4) for k, place in enumerate(places)]
    for body in bodies:
        body.velocity += rng.normal(0, 300, 3)
    host = galaxy(rng, 1_000_000, 1, 0)
    host.velocity *= 30
    world = host + sum(bodies[1:], bodies[0])
    pool, other_pool = serve(world), serve(world, servers=3)

    step = client.connect(pool.servers[0].url, pool.token).at(0)
    peaks = step.centres(count=16)
    assert 0.95 * count < peaks.resolution_count <= count
    assert peaks.resolution_mass == pytest.approx(peaks.resolution_count * world.mass[world.type == 4].mean())
    assert len(peaks.centres) == 15, "the host's disc and halo have no peaks of their own"
    assert all(np.linalg.norm(peaks.centres - place, axis=1).min() < 0.1 for place in [*places, [0, 0, 0]])
    np.testing.assert_array_equal(step.centres(count=3).centres, peaks.centres[:3])

    found = step.bound()
    assert found.resolution_count == 154 and np.linalg.norm(found.centre - places[-1]) < 0.1
    assert found.mass == pytest.approx(bodies[-1].mass.sum(), rel=0.05)

    for kind, parameters in ("centres", dict(count=16)), ("bound", dict(members="true")):
        here, there = (arrays(one, kind, **parameters) for one in (pool, other_pool))
        assert {name: here[name].tobytes() for name in here} == {name: there[name].tobytes() for name in there}


def test_a_slow_neighbour_belongs_to_a_system_only_if_it_cannot_escape(serve):
    rng = np.random.default_rng(2)

    def body(count, mass, radius, x=0, speed=0):
        made = blob(rng, count, mass, radius, [x, 0, 0])
        made.velocity += [0, speed, 0] - made.velocity.mean(axis=0)
        return made

    # From 300 kpc, the escape speed is 17 to 24 km/s. Each neighbour's own is over 150.
    cases = {"lighter": (body(600, 0.2, 0.3, 300, 35), 1),
             "lighter but deeper": (body(1500, 0.5, 0.1, 300, 35), 1),
             "a close pair": (body(900, 0.3, 0.2, 300, 35) + body(900, 0.3, 0.2, 306, 35), 1),
             "together heavier": (body(2400, 0.8, 0.3, 300, 40) + body(2400, 0.8, 0.3, -300, -40), 1),
             "a swarm of small ones": (sum((body(15, 0.01, 0.01, 100 * k, 35 * (-1)**k) for k in range(4, 24)),
                                           body(15, 0.01, 0.01, 300, 35)), 1),
             "in orbit": (body(600, 0.2, 0.3, 300, 10), 1.2)}
    worlds = [body(3000, 1, 1) + neighbours for neighbours, _ in cases.values()]
    pool = serve(sum(worlds[1:], worlds[0]))
    ends = np.cumsum([0, *map(len, worlds)])
    swarm = ends[4] + 3001 + 15 * np.arange(21)  # Its clumps are too small to be found, so they are named.
    named = np.column_stack([swarm, swarm + 14]).ravel().tolist()
    masses = [float(arrays(pool, "bound", id_range=[first + 1, last], sources=named)["mass"])
              for first, last in zip(ends, ends[1:])]
    assert dict(zip(cases, masses)) == pytest.approx({name: mass for name, (_, mass) in cases.items()}, rel=0.04)


def test_a_dense_intruder_does_not_hide_its_host(serve):
    rng = np.random.default_rng(3)

    def intruder(mass, radius, x, speed):
        made = blob(rng, int(6000 * mass), mass, radius, [x, 0, 0])
        made.velocity += [0, speed, 0]
        return made

    cases = {"heavy": intruder(0.6, 0.4, 0.3, 1500),
             "light": intruder(0.1, 0.1, 0.1, 1500),
             **{f"slow at {x}": intruder(0.1, 0.1, x, 500) for x in (0.17, 0.3, 0.5, 0.8)},
             "two": intruder(0.3, 0.2, 0, 1500) + intruder(0.2, 0.1, 0.2, -1500)}
    worlds = [blob(rng, 6000, 1, 1) + intruders for intruders in cases.values()]
    pool = serve(sum(worlds[1:], worlds[0]))
    ends = np.cumsum([0, *map(len, worlds)])
    for count in 3000, 30_000:
        masses = [float(arrays(pool, "bound", id_range=[first + 1, last], count=count)["mass"])
                  for first, last in zip(ends, ends[1:])]
        assert dict(zip(cases, masses)) == pytest.approx(dict.fromkeys(cases, 1), rel=0.06), count


def test_a_sample_is_held_by_the_whole_selection(serve):
    pool = serve(blob(np.random.default_rng(1), 20_000))
    whole, tenth = (arrays(pool, "bound", members="true", **sample) for sample in ({}, dict(sample=0.1)))
    assert tenth["mass"] == whole["mass"] > 0.95 * tenth["selected_mass"]
    assert set(tenth["ids"]) == set(whole["ids"]) & set(arrays(pool, "particles", sample=0.1)["ids"])
