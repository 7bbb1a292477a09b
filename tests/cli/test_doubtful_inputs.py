"""Cosmological snapshots and half-written tables need a flag. Inputs that only resemble them do not."""

import struct

import h5py
import numpy as np
import pytest

from support.snapshots import Snapshot, write_gadget, write_hdf5, write_tipsy
from support.workloads import blob, on_spheres

PHYSICS = "--softening", 0.5, "--dt", 1e-4, "--G", 43007.1
BOX = 2000.0
WRITERS = write_hdf5, write_gadget, write_tipsy


def write_with_cosmology(write, path, snapshot, time, redshift):
    path = write(path, snapshot, time=time)
    if write is write_hdf5:
        with h5py.File(path, "r+") as file:
            file["Header"].attrs.update(Redshift=redshift, BoxSize=BOX, Omega0=0.3, OmegaLambda=0.7, HubbleParam=0.7)
    else:
        contents = bytearray(path.read_bytes())
        struct.pack_into("<d", contents, 4 + 80, redshift)
        struct.pack_into("<4d", contents, 4 + 128, BOX, 0.3, 0.7, 0.7)
        path.write_bytes(contents)
    return path


def universe(rng):
    haloes = [blob(rng, 50, 50, 1, rng.uniform(100, BOX - 100, 3)) for _ in range(20)]
    return sum(haloes, Snapshot.of(rng.uniform(0, BOX, (1000, 3))))


def universe_whose_box_is_in_megaparsecs(rng):
    return Snapshot.of(1000 * universe(rng).position)


def galaxy(rng):
    return blob(rng, 1000, centre=BOX / 2)


def sphere_that_fits_the_box(rng):
    return Snapshot.of(BOX / 2 + on_spheres(rng, BOX / 2 * np.cbrt(rng.random(5000))))


def galaxy_in_a_thin_background(rng):
    return Snapshot.of(rng.uniform(0, BOX, (2000, 3)), 0, 1e-2, 2) + galaxy(rng)


@pytest.mark.parametrize("write", WRITERS[:2])
@pytest.mark.parametrize("make, time, redshift", [(universe, 1 / 64, 63), (universe, 1, 2e-16), (universe, 0, 49),
                                                  (galaxy, 0.333, 2), (galaxy, 1 / 1.015, 0.015),
                                                  (universe_whose_box_is_in_megaparsecs, 1, 0)])
def test_a_cosmological_snapshot_needs_a_flag(write, make, time, redshift, rng, evolve, refused, tmp_path):
    path = write_with_cosmology(write, tmp_path / "in", make(rng), time, redshift)
    assert "--cosmological-as-isolated" in refused(path, *PHYSICS)
    evolve(evolve(path, 0, *PHYSICS, "--cosmological-as-isolated").path, 0)


@pytest.mark.parametrize("write", WRITERS[:2])
@pytest.mark.parametrize("make, time, redshift", [(galaxy, 0, 0), (galaxy, 1, 0), (galaxy, 0, 63), (galaxy, 2.5, 1),
                                                  (galaxy, 1, 0.005), (sphere_that_fits_the_box, 1, 0),
                                                  (galaxy_in_a_thin_background, 0, 0)])
def test_a_leftover_cosmology_needs_none(write, make, time, redshift, rng, evolve, tmp_path):
    snapshot = make(rng)
    path = write_with_cosmology(write, tmp_path / "in", snapshot, time, redshift)
    assert evolve(path, 1, *PHYSICS).digests == evolve(write(tmp_path / "plain", snapshot), 1, *PHYSICS).digests


@pytest.mark.parametrize("group, switch", [("Parameters", "ComovingIntegrationOn"), ("Cosmology", "Cosmological run")])
def test_a_codes_own_switch_decides(group, switch, rng, evolve, refused, tmp_path):
    def write(snapshot, is_on):
        with h5py.File(write_with_cosmology(write_hdf5, tmp_path / "in", snapshot, 1, 0), "r+") as file:
            file.create_group(group).attrs[switch] = is_on
        return tmp_path / "in"

    assert "comoving" in refused(write(galaxy(rng), 1), *PHYSICS)
    evolve(write(universe(rng), 0), 0, *PHYSICS)


def halo(rng, centre=BOX / 2):
    """Its mean density within 200 kpc/h is about 200 times the critical one."""
    whole = blob(rng, 6000, 200, 60, centre)
    return whole[np.linalg.norm(whole.position - centre, axis=1) < 200]


@pytest.mark.parametrize("write", WRITERS[:2])
def test_a_halo_cut_from_a_box_at_redshift_zero(write, rng, evolve, refused, tmp_path):
    def written(snapshot, redshift=0.0):
        return write_with_cosmology(write, tmp_path / "in", snapshot, 1 / (1 + redshift), redshift)

    physical, comoving, wrapped = halo(rng), halo(rng), halo(rng, np.array([20, 500, 900]))
    comoving.velocity += [300, 0, -100] - 0.1 * (comoving.position - BOX / 2)
    wrapped.position %= BOX
    assert "lack the Hubble flow" in refused(written(comoving), *PHYSICS)
    assert "across the edge" in refused(written(wrapped), *PHYSICS)
    assert "scale factor at its redshift" in refused(written(galaxy(rng), 2.0 ** -52), *PHYSICS)
    assert "add the Hubble flow" in evolve(written(physical), 0, *PHYSICS).stderr


def test_a_halo_cut_from_tipsys_unit_box(rng, refused, tmp_path):
    cut = halo(rng)
    position = (cut.position - BOX / 2) / 50_000
    snapshot = Snapshot.of(position + 0.2, cut.velocity / 1728 - 2.894 * position, 1e-8)
    assert "lack the Hubble flow" in refused(write_tipsy(tmp_path / "in", snapshot, time=1), *PHYSICS)


def test_a_halo_that_was_cut_out_with_no_cosmology_in_its_header(evolve, refused, tmp_path):
    cut = evolve("plummer:n=20000,mass=100,radius=60", 0).snapshot()
    peculiar = cut.velocity - 0.1 * cut.position

    def written(place, velocity):
        return write_hdf5(tmp_path / "in", Snapshot.of(cut.position + place, velocity, cut.mass), time=1.0)

    assert "lack the Hubble flow" in refused(written(25_000, peculiar), *PHYSICS)
    evolve(written(25_000, cut.velocity), 0, *PHYSICS)


def test_a_satellite_that_shrinks_on_its_orbit_in_an_external_potential_needs_no_flag(evolve, tmp_path):
    dwarf = evolve("plummer:n=4000,mass=0.01,radius=2", 0).snapshot()
    squeezed = Snapshot.of(dwarf.position + (300, 0, 0), dwarf.velocity - 0.5 * dwarf.position, dwarf.mass)
    path = write_hdf5(tmp_path / "in", squeezed[np.linalg.norm(dwarf.position, axis=1) < 10], time=0.15)
    assert evolve(path, 1, *PHYSICS, "--external", "nfw:mass=80,scale=16").lines[-1]["step"] == 1


@pytest.mark.parametrize("side", [5000, 50_000])
def test_a_tipsy_box_in_kiloparsecs(side, rng, evolve, refused, tmp_path):
    position, mass = rng.uniform(-side / 2, side / 2, (2000, 3)), 8.3e-9 * side**3 / 2000

    def written(velocity, mass):
        return write_tipsy(tmp_path / "in", Snapshot.of(position, velocity, mass), time=0.02)

    assert "critical density" in refused(written(0, mass), *PHYSICS)
    evolve(written(0, 1000 * mass), 0, *PHYSICS)
    evolve(written(14 * position, mass), 0, *PHYSICS)  # With its Hubble flow.


@pytest.mark.parametrize("redshift", [0.5, 3, 9])
def test_a_galaxy_with_a_redshift_and_no_box_is_judged_by_its_equilibrium(redshift, evolve, refused, tmp_path):
    physical, a = evolve("plummer:n=3000,mass=50,radius=15", 0).snapshot(), 1 / (1 + redshift)

    def written(length, speed):
        path = write_gadget(tmp_path / "in", Snapshot.of(physical.position * length, physical.velocity * speed,
                                                         physical.mass), time=a)
        contents = bytearray(path.read_bytes())
        struct.pack_into("<d", contents, 4 + 80, redshift)  # As DICE writes it, beside a BoxSize of 0.
        path.write_bytes(contents)
        return path

    evolve(written(1, 1), 0, *PHYSICS)
    assert "cosmological" in refused(written(1 / a, a ** -0.5), *PHYSICS)
    assert "cosmological" in refused(written(49, 1 / 7), *PHYSICS)  # It is no denser than the universe.


def test_tipsys_unit_box(rng, evolve, refused, tmp_path):
    cube = Snapshot.of(rng.uniform(-0.5, 0.5, (1000, 3)), 0, 0.3 / 1000)
    assert "cosmological" in refused(write_tipsy(tmp_path / "in", cube, time=0.02), *PHYSICS)
    evolve(write_tipsy(tmp_path / "in", cube, time=0), 0, *PHYSICS)


@pytest.mark.parametrize("write", WRITERS)
@pytest.mark.parametrize("field, table, written", [
    ("mass", "Masses", 3), ("mass", "Masses", 398), ("velocity", "Velocities", 1), ("velocity", "Velocities", 398),
    ("position", "Coordinates", 1), ("position", "Coordinates", 398)])
def test_a_half_written_table_needs_a_flag(write, field, table, written, rng, evolve, refused, tmp_path):
    snapshot = blob(rng, 400) + blob(rng, 50, type=4)
    getattr(snapshot, field)[written:400] = 0
    path = write(tmp_path / "in", snapshot)
    assert f"{table} of the last {400 - written} of 400" in refused(path, *PHYSICS)
    evolve(evolve(path, 0, *PHYSICS, "--accept-zero-rows").path, 0)


@pytest.mark.parametrize("write", WRITERS)
@pytest.mark.parametrize("written", [1, 2])
def test_masses_of_which_only_the_first_rows_were_written(write, written, rng, refused, tmp_path):
    for snapshot, flags in ((blob(rng, 3000), []), (blob(rng, 3000) + blob(rng, 500, 5, 2, type=4), []),
                            (blob(rng, 3000, 1, 1, 50), ["--external", "nfw:mass=80,scale=16"])):
        snapshot.mass[written:3000] = 0
        assert f"Masses of the last {3000 - written} of" in refused(write(tmp_path / "in", snapshot), *PHYSICS, *flags)


def test_tracers_after_a_body_are_accepted_and_named(rng, evolve, tmp_path):
    def tracers(type):
        cloud = blob(rng, 400)
        return Snapshot.of(cloud.position, cloud.velocity, 0, type)

    satellite = Snapshot.of([[20, 0, 0]], [0, 300, 0], 0.25, 4)
    for snapshot, flags in ((Snapshot.of([[0, 0, 0]], 0, 100) + tracers(1), []), (blob(rng, 400) + tracers(4), []),
                            (Snapshot.of([[0, 0, 0]], 0, 100) + satellite + tracers(4), []),
                            (satellite + tracers(4), ["--external", "plummer:mass=100,scale=10"])):
        path = write_hdf5(tmp_path / "in", snapshot)
        assert "400 of its" in evolve(path, 0, *PHYSICS, *flags).stderr
    assert "tracers" not in evolve(path, 0, *PHYSICS, "--accept-zero-rows").stderr


def test_half_written_masses_in_one_block_of_an_earlier_file(rng, refused, tmp_path):
    first = write_hdf5(tmp_path / "in.hdf5", blob(rng, 1200), files=3)
    with h5py.File(tmp_path / "in.1.hdf5", "r+") as file:
        file.move("PartType1/Masses", "Unused")  # If it were deleted, the new table would get its bytes.
        file["PartType1"].create_dataset("Masses", (400,), "f8")[:200] = 1e-3
    assert "in.1.hdf5: the Masses" in refused(first, *PHYSICS)


def test_a_tipsy_file_whose_stars_were_never_written(rng, refused, tmp_path):
    snapshot = blob(rng, 400) + Snapshot.of(np.zeros((100, 3)), 0, 0, 4)
    assert "type 4" in refused(write_tipsy(tmp_path / "in", snapshot), *PHYSICS)


@pytest.mark.parametrize("write", WRITERS)
def test_zeros_that_are_meant_need_none(write, rng, evolve, tmp_path):
    cold, scattered = Snapshot.of(blob(rng, 400).position, type=4), blob(rng, 400)
    scattered.mass[::3] = scattered.mass[-4:] = 0
    for snapshot in (cold, blob(rng, 400) + cold, blob(rng, 400) + blob(rng, 400, 0, type=4), scattered,
                     blob(rng, 400) + Snapshot.of([[0, 0, 0]]), blob(rng, 5) + blob(rng, 5, 0),
                     blob(rng, 2) + blob(rng, 400, 0)):
        assert len(evolve(write(tmp_path / "in", snapshot), 0, *PHYSICS).snapshot()) == len(snapshot)
