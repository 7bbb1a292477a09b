"""A galaxy from a file keeps its units and masses, and its nucleus gets the orbit that was asked for."""

import struct

import h5py
import numpy as np
import pytest

from support.discs import G
from support.snapshots import Snapshot, write_gadget, write_hdf5

KPC, MSUN, KM = 3.085678e21, 1.989e33, 1e5
STEP = "--softening", 0.1, "--dt", 1e-4
SPEED_OF_G_1 = np.sqrt(G)  # In km/s, beside kiloparsecs and 1e10 solar masses.


def sphere(rng, count, mass=1.0, radius=2.0):
    """A Plummer sphere at rest at the origin, in GADGET's units."""
    r = radius / np.sqrt(rng.uniform(1e-3, 0.97, count)**(-2 / 3) - 1)
    position = rng.normal(size=(count, 3))
    position *= (r / np.linalg.norm(position, axis=1))[:, None]
    velocity = rng.normal(size=(count, 3)) * np.sqrt(G * mass / 6 / np.hypot(r, radius))[:, None]
    return Snapshot.of(position - position.mean(axis=0), velocity - velocity.mean(axis=0), mass / count)


def write_with(path, snapshot, **groups):
    with h5py.File(write_hdf5(path, snapshot), "r+") as file:
        for name, attributes in groups.items():
            file.require_group(name).attrs.update(attributes)
    return path


def physical(result):
    """The particles in kiloparsecs, 1e10 solar masses and km/s, by the file's own labels."""
    snapshot = result.snapshot()
    with h5py.File(result.path) as file:
        header = file["Header"].attrs
        snapshot.position *= header["UnitLength_in_cm"] / KPC
        snapshot.mass *= header["UnitMass_in_g"] / MSUN / 1e10
        snapshot.velocity *= header["UnitVelocity_in_cm_per_s"] / KM
    return snapshot


def assert_same_system(found, expected):
    np.testing.assert_allclose(found.mass, expected.mass, rtol=3e-3)
    for name in "position", "velocity":
        got, wanted = (getattr(snapshot, name) - getattr(snapshot, name).mean(axis=0) for snapshot in (found, expected))
        np.testing.assert_allclose(got, wanted, rtol=3e-3, atol=1e-4)


def alone(path):
    return f"encounter:galaxies=1,1.file={path}"


PKDGRAV = {"KpcUnit": 1.0, "MsolUnit": 1e10}
RUNS = {"gadget": [], "G=1": ["--G", 1], "suns": ["--G", 4.30071e-6],
        "astropy": ["--unit-length", 3.0856775814913673e21, "--unit-mass", 1.988409870698051e33]}


@pytest.mark.parametrize("run", RUNS)
@pytest.mark.parametrize("groups", [
    {"Units": {**PKDGRAV, "KmPerSecUnit": SPEED_OF_G_1}}, {"Units": PKDGRAV},
    {"Header": {"UnitLength_in_cm": KPC, "UnitMass_in_g": 1e10 * MSUN, "UnitVelocity_in_cm_per_s": SPEED_OF_G_1 * KM}}])
def test_a_file_with_g_of_1_is_the_same_galaxy_in_any_run(groups, run, rng, evolve, tmp_path):
    dwarf = sphere(rng, 500)
    in_its_units = Snapshot.of(dwarf.position, dwarf.velocity / SPEED_OF_G_1, dwarf.mass)
    path = write_with(tmp_path / "dwarf.hdf5", in_its_units, **groups)
    assert_same_system(physical(evolve(alone(path), 0, *STEP, *RUNS[run])), dwarf)


def test_pkdgravs_units_contradict_any_other_g(rng, refused, tmp_path):
    path = write_with(tmp_path / "dwarf.hdf5", sphere(rng, 500), Units=PKDGRAV)
    assert "give --G 1" in refused(path, *STEP, "--G", G)


def test_a_unit_that_the_file_leaves_out_is_the_runs_or_is_asked_for(rng, evolve, refused, tmp_path):
    dwarf = sphere(rng, 500)
    in_its_units = Snapshot.of(dwarf.position, dwarf.velocity / SPEED_OF_G_1, dwarf.mass)
    path = write_with(tmp_path / "a.hdf5", in_its_units, Header={"UnitLength_in_cm": KPC, "UnitMass_in_g": 1e10 * MSUN})
    for ic in path, alone(path):
        assert_same_system(physical(evolve(ic, 0, *STEP, "--G", 1)), dwarf)
    other = write_with(tmp_path / "b.hdf5", in_its_units, Header={"UnitLength_in_cm": 2 * KPC, "UnitMass_in_g": MSUN})
    assert "add Header/UnitVelocity_in_cm_per_s" in refused(alone(other), *STEP, "--G", 1)


@pytest.mark.parametrize("flags, factor", [(["--unit-length", KPC, "--unit-mass", 1e10 * MSUN], 1), ([], 1 / 0.71)])
def test_h_counts_for_a_galaxy_as_it_does_for_the_file_alone(flags, factor, rng, evolve, tmp_path):
    dwarf = sphere(rng, 500)
    path = write_with(tmp_path / "dwarf.hdf5", dwarf, Header={"HubbleParam": 0.71})
    for ic in path, alone(path):
        result = evolve(ic, 0, *STEP, "--G", G, *flags)
        assert_same_system(physical(result), Snapshot.of(dwarf.position * factor, dwarf.velocity, dwarf.mass * factor))
        assert flags or "h = 0.71" in result.stderr


@pytest.mark.parametrize("in_nucleus, splits", [(1000, 1), (300, 1), (300, 10)])
def test_a_stripped_galaxy_is_placed_by_its_nucleus(in_nucleus, splits, rng, evolve, tmp_path):
    """Most of the mass is in a fast stream far away, and may be split into lighter particles."""
    nucleus, count = sphere(rng, in_nucleus, mass=in_nucleus * 3e-5, radius=0.4), 9000 * splits
    stream = Snapshot.of(rng.normal([70, 10, 0], [30, 10, 5], (count, 3)), rng.normal([0, 200, 0], 40, (count, 3)),
                         3e-5 / splits)
    path = write_hdf5(tmp_path / "stripped.hdf5", nucleus + stream)
    placed = evolve(f"{alone(path)},x=60,vy=70", 0, *STEP).snapshot()[:in_nucleus]
    assert np.linalg.norm(np.median(placed.position, axis=0) - [60, 0, 0]) < 0.2
    assert np.linalg.norm(placed.velocity.mean(axis=0) - [0, 70, 0]) < 5


@pytest.mark.parametrize("seed", range(8))
def test_a_cold_disc_gets_no_kick_from_its_rotation(seed, evolve, tmp_path):
    rng, count = np.random.default_rng(seed), 20_000
    r, angle = rng.gamma(2, 3, count), rng.uniform(0, 2 * np.pi, count)
    velocity = np.c_[-np.sin(angle), np.cos(angle), 0 * r] * 200 + rng.normal(0, 10, (count, 3))
    disc = Snapshot.of(np.c_[r * np.cos(angle), r * np.sin(angle), rng.normal(0, 0.3, count)], velocity, 5 / count, 2)
    placed = evolve(alone(write_hdf5(tmp_path / "disc.hdf5", disc)), 0, *STEP).snapshot()
    assert np.linalg.norm(placed.velocity.mean(axis=0)) < 3


def test_a_compact_satellite_does_not_take_its_hosts_orbit(rng, evolve, tmp_path):
    host, satellite = sphere(rng, 20_000, mass=80, radius=20), sphere(rng, 750, mass=3, radius=0.3)
    satellite.position += [50, 0, 0]
    satellite.velocity += [0, 200, 0]
    placed = evolve(alone(write_hdf5(tmp_path / "pair.hdf5", host + satellite)), 0, *STEP).snapshot()[:len(host)]
    assert np.linalg.norm(np.median(placed.position, axis=0)) < 3 and np.linalg.norm(placed.velocity.mean(axis=0)) < 10


def test_nor_does_it_if_the_host_has_a_nuclear_cluster(rng, evolve, tmp_path):
    host, cluster, satellite = sphere(rng, 8000, 1, 3), sphere(rng, 1000, 0.02, 0.05), sphere(rng, 1000, 0.04, 0.05)
    satellite.position += [15, 0, 0]
    satellite.velocity += [0, 50, 0]
    path = write_hdf5(tmp_path / "pair.hdf5", host + cluster + satellite)
    placed = evolve(alone(path), 0, "--softening", 0.01, "--dt", 1e-7).snapshot()[:len(host)]
    assert np.linalg.norm(np.median(placed.position, axis=0)) < 1 and np.linalg.norm(placed.velocity.mean(axis=0)) < 10


def test_a_host_that_needs_an_external_halo_is_not_placed_by_its_satellite(evolve, tmp_path):
    host, satellite = (evolve(f"plummer:{keys}", 0).snapshot()
                       for keys in ("n=8000,mass=1,radius=3", "n=1000,mass=0.04,radius=0.05"))
    host.velocity *= 3
    satellite.position += [15, 0, 0]
    placed = evolve(alone(write_hdf5(tmp_path / "pair.hdf5", host + satellite)), 0, "--softening", 0.01, "--dt", 1e-7)
    assert np.linalg.norm(np.median(placed.snapshot().position[:len(host)], axis=0)) < 1
    assert "1.nucleus=clump" in placed.stderr


@pytest.mark.parametrize("mass, distance", [(0.05, 6), (0.1, 20), (0.3, 7), (0.3, 60)])
def test_nor_is_a_disc_that_needs_one(mass, distance, rng, evolve, tmp_path):
    count = 8000
    r, angle = rng.gamma(2, 3, count), rng.uniform(0, 2 * np.pi, count)
    velocity = np.c_[-np.sin(angle), np.cos(angle), 0 * r] * (200 * r / np.hypot(r, 1))[:, None]
    disc = Snapshot.of(np.c_[r * np.cos(angle), r * np.sin(angle), rng.normal(0, 0.3, count)], velocity, 2 / count)
    satellite = sphere(rng, 1000, mass, 0.05)
    satellite.position += [distance, 0, 0]
    satellite.velocity += [0, 0, 200]
    path = write_hdf5(tmp_path / "pair.hdf5", disc + satellite)
    placed = evolve(alone(path), 0, "--softening", 0.01, "--dt", 1e-7).snapshot()[:count]
    assert np.linalg.norm(np.median(placed.position, axis=0)) < 1 and np.linalg.norm(placed.velocity.mean(axis=0)) < 10


def test_a_key_decides_between_a_very_light_host_and_mixed_debris(rng, evolve, refused, tmp_path):
    cloud, clump = sphere(rng, 5000, 0.3, 20), sphere(rng, 500, 0.02, 0.3)
    cloud.velocity *= 10
    clump.position += [40, 0, 0]
    path = write_hdf5(tmp_path / "pair.hdf5", cloud + clump)
    assert "1.nucleus=host or 1.nucleus=clump" in refused(alone(path), *STEP)
    assert "host or clump" in refused(f"{alone(path)},1.nucleus=both", *STEP)
    for choice, part, error in ("host", slice(5000), 5), ("clump", slice(5000, None), 0.2):
        (tmp_path / "one.toml").write_text(f"[[galaxy]]\nfile = 'pair.hdf5'\nnucleus = '{choice}'\n")
        placed = evolve(tmp_path / "one.toml", 0, *STEP).snapshot()
        assert np.linalg.norm(np.median(placed.position[part], axis=0)) < error


@pytest.mark.parametrize("disc_mass", [1, 0])
def test_a_heavy_centre_is_found_among_many_light_particles(disc_mass, rng, evolve, tmp_path):
    count = 600_000
    r, angle = rng.uniform(2, 20, count), rng.uniform(0, 2 * np.pi, count)
    disc = Snapshot.of(np.c_[r * np.cos(angle), r * np.sin(angle), rng.normal(0, 0.01, count)],
                       np.c_[-np.sin(angle), np.cos(angle), 0 * r] * np.sqrt(10 * G / r)[:, None], disc_mass / count, 2)
    path = write_hdf5(tmp_path / "disc.hdf5", Snapshot.of([[0, 0, 0]], mass=10) + disc)
    centre = evolve(f"{alone(path)},x=60,vy=70", 0, *STEP).snapshot()[:1]
    assert np.abs(centre.position - [60, 0, 0]).max() < 0.01 and np.abs(centre.velocity - [0, 70, 0]).max() < 0.5


def test_physics_version_10_keeps_the_placement_of_release_0_6(evolve, tmp_path):
    first = evolve("encounter:n=3000,2.mass_factor=0.3", 0, "--physics-version", 10).path
    with h5py.File(first, "r+") as file:
        file["Header"].attrs["HubbleParam"] = 0.7
    result = evolve(f"encounter:n=500,2.file={first}", 0, *STEP, "--physics-version", 10)
    assert result.digests == ["780c62bc4319716b2af1ebff8c6089a5"]


def test_a_remnant_can_be_the_next_galaxy(rng, evolve, tmp_path):
    dwarf = write_hdf5(tmp_path / "dwarf.hdf5", sphere(rng, 500))
    remnant = evolve(f"encounter:n=2000,2.file={dwarf}", 0, *STEP).path
    result = evolve(f"encounter:n=1000,1.file={remnant},2.mass_factor=0.1", 0, *STEP)
    ids = result.snapshot().id
    assert list(ids[:2500] - np.uint64(1 << 40)) == list(range(1, 2501)) and len(set(ids)) == 3500
    assert "numbered from 1" in result.stderr


@pytest.mark.parametrize("second", ["2.file={dwarf}", "2.file={dwarf},alone=2", "alone=2"])
def test_hole_substeps_need_a_hole_in_only_one_galaxy(second, rng, evolve, refused, tmp_path):
    second = second.format(dwarf=write_hdf5(tmp_path / "dwarf.hdf5", sphere(rng, 500)))
    assert len(evolve(f"encounter:n=2000,1.black_hole_mass=0.01,{second}", 1, *STEP, "--hole-substeps", 6).digests) == 2
    assert "needs black holes" in refused(f"encounter:n=2000,{second}", *STEP, "--hole-substeps", 6)


@pytest.mark.parametrize("keys, flags", [
    ("softening=0.2,disc_softening=0.05", []), ("softening=0.2", ["--softening", "0,0.2,0.05,0.2,0,0"]),
    ("softening=0.2,2.black_hole_mass=0.1", ["--hole-substeps", 8])])
def test_a_control_run_has_the_time_step_of_its_encounter(keys, flags, evolve):
    def time_step(ic):
        with h5py.File(evolve(ic, 0, *flags).path) as file:
            return file["Driftwell"].attrs["TimeStep"]

    encounter = f"encounter:n=4000,1.disc_mass=0,1.bulge_mass=6,1.bulge_scale=2,2.mass_factor=0.3,{keys}"
    assert time_step(f"{encounter},alone=1") == time_step(encounter)


def test_any_path_can_name_a_galaxy(rng, evolve, tmp_path):
    folder = tmp_path / "q0.5,peri10%2C"
    folder.mkdir()
    write_hdf5(folder / "dwarf_c=10,b.hdf5", sphere(rng, 500))
    (folder / "pair.toml").write_text("n = 1000\n[[galaxy]]\n[[galaxy]]\nfile = 'dwarf_c=10,b.hdf5'\n")
    assert len(evolve(folder / "pair.toml", 0, *STEP).snapshot()) == 1500


def test_an_orbit_can_be_given_in_metres(evolve):
    kpc = KPC / 100
    keys = f"2.pericentre={10 * kpc},2.separation={100 * kpc},x={500 * kpc}"
    stars = physical(evolve(f"encounter:n=2000,{keys}", 0, "--G", 6.674e-11))
    stars = stars[stars.type > 1]
    first, second = (np.median(stars.position[stars.id >> np.uint64(40) == number], axis=0) for number in (1, 2))
    assert np.linalg.norm(first - second) == pytest.approx(100, abs=3)
    assert (first + second) / 2 == pytest.approx([500, 0, 0], abs=3)


def list_all_masses(path, halo, disc, header_mass, real, labelled):
    """Writes a mass block of floats for every particle, although the header has a mass for the halo."""
    both = halo + disc
    both.mass[0] *= 1 + 1e-12  # So that no type gets its mass in the header.
    both.mass[-1] *= 1 + 1e-12
    contents = bytearray(write_gadget(path, both, real=real, labelled=labelled).read_bytes())
    struct.pack_into("<d", contents, (16 if labelled else 0) + 4 + 24 + 8, header_mass)
    block = both.mass.astype("<f4").tobytes()
    marker = struct.pack("<I", len(block))
    path.write_bytes(contents[:-(len(both) * np.dtype(real).itemsize + 8)] + marker + block + marker)
    return path


@pytest.mark.parametrize("labelled", [False, True])
@pytest.mark.parametrize("real", ["f4", "f8"])
def test_floats_for_all_masses_are_not_read_as_doubles_for_half(real, labelled, rng, refused, tmp_path):
    halo, disc = sphere(rng, 300, 10, 10), sphere(rng, 300)
    disc.type[:] = 2
    path = list_all_masses(tmp_path / "galaxy", halo, disc, halo.mass[0], real, labelled)
    assert "a float for every particle" in refused(path, *STEP, "--G", G)


@pytest.mark.parametrize("table", ["MASS", "Mass", "DynamicalMasses"])
def test_a_second_mass_counts_under_every_name(table, rng, evolve, refused, tmp_path):
    dwarf = sphere(rng, 400)
    if table == "MASS":
        path = list_all_masses(tmp_path / "dwarf", dwarf[:200], dwarf[200:], 1.0, "f4", labelled=True)
    else:
        path = write_with(tmp_path / "dwarf.hdf5", dwarf, Header={"MassTable": [0, 1.0, 0, 0, 0, 0]})
        with h5py.File(path, "r+") as file:
            file.move("PartType1/Masses", f"PartType1/{table}")
    assert "--masses-from" in refused(path, *STEP, "--G", G)
    for source, total in ("particles", 1), ("header", 400):
        found = evolve(path, 0, *STEP, "--G", G, "--masses-from", source).snapshot()
        assert found.mass.sum() == pytest.approx(total)
