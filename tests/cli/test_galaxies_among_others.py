"""A built-in galaxy stays as it is within external potentials, and beside a far smaller companion."""

import re

import h5py
import numpy as np
import pytest

from support.snapshots import write_hdf5
from support.workloads import blob

NFW = "nfw:mass=55,scale=16"
CLUSTER = "2.halo_mass=0,2.disc_mass=0,2.bulge_mass=2e-6,2.bulge_scale=0.01,2.n=1000,2.pericentre=8,2.eccentricity=0.4"
DWARF = "2.mass_factor=1e-4,2.n=1000"


def flags(*potentials):
    return [word for potential in potentials for word in ("--external", potential)]


def sizes(snapshot, type):
    """The radii of half and of 90% of the first galaxy's particles of that type, and their median height."""
    own = snapshot.position[(snapshot.type == type) & (snapshot.id >> np.uint64(40) <= 1)]
    return np.r_[np.percentile(np.linalg.norm(own, axis=1), [50, 90]), np.median(abs(own[:, 2]))]


def softenings(result):
    with h5py.File(result.path) as file:
        return file["Driftwell"].attrs["Softening"]


@pytest.mark.parametrize("model, potentials, type", [
    ("galaxy:halo_mass=0", [NFW], 2),
    ("galaxy:halo_mass=0,bulge_mass=0,disc_mass=2,inclination=40", [NFW, "hernquist:mass=1,scale=0.6"], 2),
    ("galaxy:halo_mass=0,bulge_mass=0,disc_mass=0.1,disc_height=0.4", [NFW, "miyamoto-nagai:mass=6,a=3,b=0.3"], 2),
    ("galaxy:halo_mass=0", ["logarithmic:speed=200,core=3,qz=0.8"], 2),
    ("galaxy:halo_mass=0,disc_mass=0,bulge_scale=2", [NFW, "miyamoto-nagai:mass=6,a=3,b=0.3"], 3),
    ("encounter:1.halo_mass=0,2.mass_factor=0.02,2.n=50,2.x=200", [NFW], 2),
])
def test_a_galaxy_at_the_centre_of_external_potentials_keeps_its_size(model, potentials, type, evolve):
    start, end = (evolve(model + ",n=6000,softening=0.1", steps, "--dt", 4e-4, *flags(*potentials))
                  for steps in (0, 150))
    assert "equilibrium" not in start.stderr and sizes(start.snapshot(), type)[0] < 6
    assert (abs(sizes(end.snapshot(), type) / sizes(start.snapshot(), type) - 1) < [0.06, 0.06, 0.15]).all()


def test_a_satellite_has_the_particles_that_it_has_without_the_potentials(evolve):
    model = "galaxy:n=1000,mass_factor=0.01,x=60,vy=150"
    inside, outside = evolve(model, 0, *flags(NFW)), evolve(model, 0)
    assert np.allclose(inside.snapshot().velocity, outside.snapshot().velocity, atol=1e-3)
    assert "equilibrium" not in inside.stderr


@pytest.mark.parametrize("keys, potential", [("x=10", NFW), ("vx=300", NFW),
                                             ("seed=1", "logarithmic:speed=200,core=3,qy=0.8"),
                                             ("inclination=30", "miyamoto-nagai:mass=1,a=3,b=3")])
def test_the_user_is_told_where_there_is_no_equilibrium(keys, potential, evolve):
    assert "in equilibrium" in evolve(f"galaxy:n=500,halo_mass=0,{keys}", 0, *flags(potential)).stderr


def test_the_text_of_a_model_holds_its_potentials(evolve):
    by_flags = evolve("galaxy:n=500", 2, *flags(NFW, "plummer:mass=1,scale=2"))
    by_key = evolve("galaxy:n=500,external=nfw:mass=55;scale=16;plummer:mass=1;scale=2", 2)
    assert by_key.digests == by_flags.digests
    without = evolve("galaxy:n=500,external=none", 2, *flags(NFW))
    assert without.digests == evolve("galaxy:n=500,version=4", 2, *flags(NFW)).digests


def test_an_encounters_file_can_name_its_potentials(evolve, tmp_path):
    (tmp_path / "one.toml").write_text('n = 500\nexternal = "nfw:mass=55;scale=16"\n[[galaxy]]\n')
    assert evolve(tmp_path / "one.toml", 2).digests == evolve("encounter:galaxies=1,n=500", 2, *flags(NFW)).digests


@pytest.mark.parametrize("companion", [CLUSTER, DWARF])
def test_a_fine_companion_and_its_host_keep_their_own_softenings(companion, evolve):
    host = softenings(evolve("galaxy:n=5000", 0))
    own = re.sub(r",2\.(pericentre|eccentricity)=[^,]*", "", companion).replace("2.", "")
    small = softenings(evolve("galaxy:" + own, 0)).max()
    both = evolve("encounter:1.n=5000," + companion, 0)
    assert list(softenings(both)) == [0, *host[1:4], small, 0]
    particles = both.snapshot()
    assert ((particles.type == 4) == (particles.id >> np.uint64(40) == 2)).all() and "type 4" in both.stderr
    assert list(softenings(evolve(f"encounter:1.n=5000,{companion},alone=1", 0))) == list(host)


def test_a_fine_companion_keeps_the_types_that_its_host_lacks(evolve):
    host = softenings(evolve("galaxy:n=5000,disc_mass=0,bulge_mass=0", 0))[1]
    both = softenings(evolve("encounter:1.n=5000,1.disc_mass=0,1.bulge_mass=0," + CLUSTER, 0))
    assert both[1] == host and 0 < both[3] < host / 100 and both[4] == 0


@pytest.mark.parametrize("keys, given", [(",softening=0.01", []), ("", ["--softening", "0,0.1,0.1,0.01,0,0"]),
                                         (",fine_companions=shared", [])])
def test_with_a_given_softening_every_component_keeps_its_type(keys, given, evolve):
    assert set(evolve(f"encounter:1.n=1000,{CLUSTER}{keys}", 0, *given).snapshot().type) == {1, 2, 3}


def test_physics_version_11_has_the_particles_of_release_0_7(evolve):
    model = "encounter:1.n=1000,1.halo_mass=0," + CLUSTER
    assert evolve(model, 1, *flags(NFW), "--physics-version", 11).digests[1] == "1936ef58cd1512318855dc7a8b8dc643"


@pytest.mark.parametrize("model, given", [("galaxy:n=600,halo_mass=0", flags(NFW)), ("encounter:1.n=600," + DWARF, [])])
def test_a_pool_makes_the_same_particles_and_its_record_verifies(model, given, driftwell, evolve, tmp_path):
    driftwell("run", "--dir", tmp_path / "run", "--threads", 1, "--ic", model, *given, "--steps", 2)
    driftwell("record", "--from", tmp_path / "run", "--out", tmp_path / "record.json")
    assert evolve(model, 2, *given).digests[-1] in (tmp_path / "record.json").read_text()
    for start in [], ["--ic", model]:
        assert "digests agree" in driftwell("verify", tmp_path / "record.json", *start).stdout


def test_the_error_for_an_unknown_key_lists_all_keys(refused):
    for others in "", ",2.x=200,2.m200=10":
        listed = set(re.findall(r"\w+", refused("encounter:n=100,2.halo_flatness=1" + others)))
        assert listed >= {"m200", "concentration", "halo_mass", "x", "vz", "pericentre", "orbit_node", "file"}
    assert "m200" in refused("galaxy:halo_flatness=1")
    assert "beside its other keys" in refused("encounter:2.x=200,2.pericentre=5")


@pytest.mark.parametrize("ids", [np.r_[1:301, 1:201], np.zeros(500)], ids=["each type from 1", "all zeros"])
def test_a_galaxy_from_a_file_that_repeats_ids_is_renumbered(ids, rng, evolve, tmp_path):
    galaxy = blob(rng, 300) + blob(rng, 200, 3, 2, type=2)

    def opened(name):
        path = write_hdf5(tmp_path / name, galaxy)
        return evolve(f"encounter:galaxies=1,1.file={path}", 0, "--softening", 0.1, "--dt", 1e-4)

    unique = opened("unique.hdf5")
    galaxy.id = ids
    repeated = opened("repeated.hdf5")
    assert repeated.digests == unique.digests and "numbered from 1" in repeated.stderr
