"""An encounter treats external potentials alike, whether its galaxies are built in or come from files."""

import h5py
import numpy as np
import pytest

HALO = "nfw:mass=55,scale=16"
STEP = "--softening", 0.2, "--dt", 4e-4


def galaxy(result, number):
    """Its median position and its mean velocity."""
    particles = result.snapshot()
    own = particles.id >> np.uint64(40) == number
    return np.median(particles.position[own], axis=0), particles.velocity[own].mean(axis=0)


def test_the_key_external_is_the_default_of_the_flag(evolve):
    dwarf = evolve("galaxy:n=500,mass_factor=0.01", 0).path
    model = f"encounter:galaxies=1,1.file={dwarf},x=40,vy=150"
    by_key = evolve(model + ",external=nfw:mass=55;scale=16", 3, *STEP)
    assert by_key.digests == evolve(model, 3, *STEP, "--external", HALO).digests
    with h5py.File(by_key.path) as file:
        assert len(file["Driftwell"].attrs["ExternalPotentials"]) > 0


def test_a_file_that_leaves_its_potentials_behind_gets_a_note(evolve):
    model = f"encounter:galaxies=1,1.file={evolve('galaxy:n=500,halo_mass=0', 0, '--external', HALO).path}"
    assert "comes from a run in external potentials" in evolve(model, 0, *STEP).stderr
    assert "comes from" not in evolve(model, 0, *STEP, "--external", "none").stderr


@pytest.mark.parametrize("host, companion", [("halo_mass=0", "2.mass_factor=0.02,2.x=40,2.vy=150"),
                                             ("seed=2", "2.mass_factor=0.001,2.x=60,2.vy=150")])
def test_a_first_galaxy_from_a_file_rests_at_the_centre_as_a_built_in_one_does(host, companion, evolve):
    file = evolve(f"galaxy:n=4000,{host}", 0, "--external", HALO).path
    start = evolve(f"encounter:1.file={file},2.n=200,{companion}", 0, *STEP, "--external", HALO)
    assert galaxy(start, 2)[0][0] == pytest.approx(float(companion.split("x=")[1].split(",")[0]), abs=1.5)
    assert "away from the centre" not in start.stderr
    if host == "halo_mass=0":
        assert np.linalg.norm(galaxy(start, 1)[0]) < 0.5


def test_a_first_galaxy_that_starts_elsewhere_is_given_the_keys_that_centre_it(evolve):
    model = "encounter:n=2000,2.x=100,2.vy=150"
    keys = evolve(model, 0, "--external", HALO).stderr.split("add the keys ")[1].split()[0]
    centred = evolve(f"{model},{keys}", 0, "--external", HALO).snapshot()
    disc = (centred.id >> np.uint64(40) == 1) & (centred.type == 2)
    assert np.linalg.norm(np.median(centred.position[disc], axis=0)) < 2


@pytest.mark.parametrize("potential, orbit", [(HALO, "2.eccentricity=0.6"), (HALO, "2.orbit_inclination=60"),
                                              ("logarithmic:speed=200,core=3", "2.eccentricity=1.2")])
def test_an_orbit_round_a_central_galaxy_has_its_pericentre_in_the_potentials(potential, orbit, evolve):
    """The companion is one light particle, which is followed here through the potentials and a round host."""
    model = ("encounter:1.n=300,1.halo_mass=0,1.disc_mass=0,1.bulge_mass=2,1.bulge_scale=1,"
             f"2.halo_mass=0,2.disc_mass=0,2.bulge_mass=0,2.black_hole_mass=1e-6,2.pericentre=20,{orbit}")
    x, v = galaxy(evolve(model, 0, *STEP, "--external", potential), 2)

    def speed_squared(r):
        of_halo = 43007.1 * 55 * (np.log1p(r / 16) - r / (r + 16)) / r
        return (of_halo if potential == HALO else 200**2 * r * r / (r * r + 9)) + 43007.1 * 2 * r / (r + 1)**2

    while x @ v < 0 or np.linalg.norm(x) > 60:
        v = v - speed_squared(np.linalg.norm(x)) * x / (x @ x) * 2e-5
        x = x + v * 2e-5
        assert np.linalg.norm(x) < 1000
    assert np.linalg.norm(x) == pytest.approx(20, rel=0.03)


def test_physics_version_12_has_the_particles_of_release_0_8(evolve):
    model = "encounter:1.n=500,1.halo_mass=0,2.n=100,2.mass_factor=0.02,2.pericentre=20,2.orbit_node=30"
    result = evolve(model, 1, "--external", HALO, "--physics-version", 12)
    assert result.digests[1] == "0c2eeb1058ce560bbe89a2910ee72529"


def test_a_file_from_a_run_in_potentials_keeps_the_bits_of_release_0_8(evolve):
    disc = evolve("galaxy:n=500,halo_mass=0", 0, "--external", HALO, "--physics-version", 12).path
    model = f"encounter:n=300,2.file={disc}"
    assert evolve(model, 0, *STEP, "--physics-version", 12).digests == ["5dcc95e50888d27234f517755752f4ca"]
    assert "is kept" not in evolve(model, 0, *STEP).stderr
