"""The models `galaxy` and `encounter` are what their parameters ask for, and start in equilibrium."""

import re
from pathlib import Path

import numpy as np
import pytest

from support.discs import G, Disc
from support.encounters import first_pericentre, separations
from support.program import ROOT

SCALE, HEIGHT = 3, 0.54


def galaxy_of(snapshot):
    return snapshot.id >> np.uint64(40)


def centre_of_mass(snapshot):
    return (np.average(values, axis=0, weights=snapshot.mass) for values in (snapshot.position, snapshot.velocity))


def test_the_default_is_like_the_milky_way(evolve):
    snapshot = evolve("galaxy:n=4e5,seed=11", 0, "--forces").snapshot()
    assert np.array_equal(snapshot.id, np.arange(1, 400_001))
    assert [snapshot.mass[snapshot.type == type].sum() for type in (1, 2, 3)] == pytest.approx([80, 5.5, 0.9])
    disc = Disc(snapshot)
    edges = SCALE * np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6])
    within = 5.5 * (1 - (1 + edges / SCALE) * np.exp(-edges / SCALE))
    assert disc.ring_masses(edges) == pytest.approx(np.diff(within), rel=0.02)
    assert disc.ring_means(np.abs(disc.z), edges[1:]) == pytest.approx(HEIGHT * np.log(2), rel=0.04)
    assert 220 < disc.circular_speed(8.2, HEIGHT)[0] < 245
    assert 1.3 < disc.toomre_q(2.5 * SCALE, HEIGHT) < 1.5


@pytest.mark.parametrize("parameters, scale, q", [("toomre_q=2.2", SCALE, 2.2), ("disc_scale=4,toomre_q=1.1", 4, 1.1)])
def test_toomre_q_is_what_was_asked_for(parameters, scale, q, evolve):
    disc = Disc(evolve(f"galaxy:n=4e5,{parameters}", 0, "--forces").snapshot())
    assert disc.toomre_q(2.5 * scale, HEIGHT) == pytest.approx(q, rel=0.07)


@pytest.mark.parametrize("parameters", [
    "seed=2", "halo=hernquist", "halo_mass=0", "disc_mass=0", "disc_mass=1", "bulge_mass=0,halo_slope=0.5",
    "black_hole_mass=0.01", "toomre_q=3", "mass_factor=1e-3,G=1",
])
def test_each_component_obeys_the_tensor_virial_theorem(parameters, evolve):
    """In the forces that Driftwell really applies, so this checks the potential and the distribution functions."""
    result = evolve(f"galaxy:n=2e5,{parameters}", 1, "--forces")
    assert 0.6 < result.lines[1]["time"] / result.lines[1]["advised_dt"] < 1.05
    snapshot = result.snapshot()
    for type in {1, 2, 3} & set(snapshot.type):
        part = snapshot[snapshot.type == type]
        kinetic, virial = (part.velocity**2).sum(axis=0), -(part.position * part.acceleration).sum(axis=0)
        assert kinetic[:2].sum() == pytest.approx(virial[:2].sum(), rel=0.05 if type == 3 else 0.015), type
        assert kinetic[2] == pytest.approx(virial[2], rel=0.06), type


def test_the_disc_stays_as_it_is(evolve):
    """For 50 Myr, by when a ring that is out of balance has swung furthest. With so few stars the noise is about 3%."""
    model = "galaxy:n=2e5,seed=12"
    first = Disc(evolve(model, 0).snapshot())
    edges, start = first.equal_mass_edges(6), model
    for _ in range(4):
        result = evolve(start, 60)
        start, disc = result.path, Disc(result.snapshot())
        assert disc.ring_masses(edges) == pytest.approx(first.ring_masses(edges), rel=0.06)
        assert np.abs(disc.z).mean() == pytest.approx(np.abs(first.z).mean(), rel=0.04)
        assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=1e-4)
        assert not result.remarks


def test_the_default_step_follows_the_softening(evolve):
    line = evolve("galaxy:n=5e4", 1, "--softening", 0.02).lines[1]
    assert 0.4 < line["time"] / line["advised_dt"] < 1.05


def test_the_same_bits_on_any_cpu_and_threads(evolve):
    model = "encounter:n=20000,2.inclination=30,1.black_hole_mass=1e-3"
    expected = evolve(model, 1, threads=1).digests
    for target in "avx2", "portable":
        assert evolve(model, 1, threads=4, env={"DRIFTWELL_SIMD": target}).digests == expected


@pytest.mark.parametrize("eccentricity", [0, 0.8, 1, 1.5])
def test_an_encounter_of_version_1_starts_on_its_kepler_orbit(eccentricity, evolve):
    separation = 60 if eccentricity else 20
    snapshot = evolve(f"encounter:n=1e5,2.mass_factor=0.25,pericentre=20,eccentricity={eccentricity},"
                      f"separation={separation},2.orbit_inclination=90,version=1", 0).snapshot()
    (x1, v1), (x2, v2) = (centre_of_mass(snapshot[galaxy_of(snapshot) == number]) for number in (1, 2))
    x, v, gm = x2 - x1, v2 - v1, G * snapshot.mass.sum()
    momentum = np.cross(x, v)
    assert np.linalg.norm(x) == pytest.approx(separation, abs=0.5)
    assert momentum / np.sqrt(gm * 20 * (1 + eccentricity)) == pytest.approx([0, -1, 0], abs=0.03)
    assert np.cross(v, momentum) / gm - x / np.linalg.norm(x) == pytest.approx([eccentricity, 0, 0], abs=0.05)
    assert eccentricity == 0 or x @ v < 0
    assert np.abs(list(centre_of_mass(snapshot))).max() < 2


def test_the_record_of_an_encounter_with_no_version_is_still_verified(driftwell, tmp_path):
    """The record is of a run from before encounters had versions, so its model's text names none."""
    record = Path(__file__).with_name("record_of_an_early_encounter.json")
    assert "all 5 digests agree" in driftwell("verify", record, "--threads", 1, "--scratch", tmp_path).stdout


def relative_state(snapshot):
    (x1, v1), (x2, v2) = (centre_of_mass(snapshot[galaxy_of(snapshot) == number]) for number in (1, 2))
    return x2 - x1, v2 - v1


@pytest.mark.parametrize("eccentricity", [0, 0.8, 1, 1.5])
def test_galaxies_that_never_overlap_are_on_a_kepler_orbit(eccentricity, evolve):
    snapshot = evolve(f"encounter:n=1e5,2.mass_factor=0.25,pericentre=600,eccentricity={eccentricity},"
                      f"separation={1800 if eccentricity else 600},2.orbit_inclination=90", 0).snapshot()
    (x, v), gm = relative_state(snapshot), G * snapshot.mass.sum()
    momentum = np.cross(x, v)
    assert momentum / np.sqrt(gm * 600 * (1 + eccentricity)) == pytest.approx([0, -1, 0], abs=0.05)
    assert np.cross(v, momentum) / gm - x / np.linalg.norm(x) == pytest.approx([eccentricity, 0, 0], abs=0.1)


@pytest.mark.parametrize("orbit, asked", [("pericentre=10,separation=60", 10),
                                          ("2.mass_factor=0.2,pericentre=12,eccentricity=0.7,separation=50", 12)])
def test_the_nuclei_pass_at_the_pericentre_that_is_asked_for_and_printed(orbit, asked, evolve, tmp_path):
    ic = f"encounter:n=2e4,softening=0.4,{orbit}"
    time, pericentre = first_pericentre(*separations(ic, 0.002, 120, tmp_path, every=5))
    assert pericentre == pytest.approx(asked, rel=0.2)
    printed = re.search(r"pericentre of (\S+) at the time (\S+)", evolve(ic, 0).stderr)
    assert list(map(float, printed.groups())) == pytest.approx([asked, time], rel=0.15)


def test_a_light_satellite_stays_on_its_circle(tmp_path):
    ic = "encounter:1.n=2e4,2.n=1000,softening=0.4,2.mass_factor=0.005,2.eccentricity=0,2.pericentre=30"
    assert separations(ic, 0.002, 200, tmp_path, every=20)[1] == pytest.approx(30, rel=0.15)


def test_the_user_is_told_of_an_orbit_that_friction_does_not_allow(evolve):
    assert "spiral in" in evolve("encounter:n=100,pericentre=30,eccentricity=0.3", 0).stderr


def test_a_galaxy_can_be_given_a_position_and_a_velocity(evolve):
    position, velocity = relative_state(evolve("encounter:n=1e5,2.x=700,2.z=-30,2.vx=-110,2.vy=40", 0).snapshot())
    assert position == pytest.approx([700, 0, -30], abs=0.5) and velocity == pytest.approx([-110, 40, 0], abs=2)


@pytest.mark.parametrize("galaxy", [1, 2])
def test_a_control_run_has_the_same_particles_ids_and_time_step(galaxy, evolve):
    ic = "encounter:n=2e4,2.mass_factor=0.5,2.bulge_scale=0.2"
    together, control = evolve(ic, 1), evolve(f"{ic},alone={galaxy}", 1)
    assert control.lines[1]["time"] == together.lines[1]["time"]
    first, alone = evolve(ic, 0).snapshot(), evolve(f"{ic},alone={galaxy}", 0).snapshot()
    first = first[galaxy_of(first) == galaxy]
    assert np.array_equal(first.id, alone.id) and np.abs(list(centre_of_mass(alone))).max() < 5
    assert np.ptp(first.position - alone.position, axis=0).max() < 1e-4
    assert np.ptp(first.velocity - alone.velocity, axis=0).max() < 1e-4


@pytest.mark.parametrize("ic", [f"{ROOT}/examples/encounter.toml:n=3e4,alone=1", "encounter:n=3000,seed=2",
                                "galaxy:n=2e5,seed=3,inclination=40", "galaxy:n=2e4,halo_mass=0"])
def test_the_noise_of_the_velocities_does_not_make_a_galaxy_drift(ic, evolve):
    _, velocity = centre_of_mass(evolve(ic, 0).snapshot())
    assert np.linalg.norm(velocity) < 0.01


def test_a_file_describes_an_encounter(evolve, tmp_path):
    (tmp_path / "pair.toml").write_text("n = 30_000\nseed = 4\n[[galaxy]]\nn = 20_000\n[[galaxy]]\nhalo = 'hernquist'\n"
                                        "inclination = 60\nnode = 90\npericentre = 7.5\n")
    from_file = evolve(tmp_path / "pair.toml", 0)
    text = "encounter:n=30000,seed={},1.n=20000,2.halo=hernquist,2.inclination=60,2.node=90,2.pericentre=7.5"
    assert from_file.digests == evolve(text.format(4), 0).digests
    assert evolve(f"{tmp_path}/pair.toml:seed=5", 0).digests == evolve(text.format(5), 0).digests

    snapshot = from_file.snapshot()
    disc = snapshot[(galaxy_of(snapshot) == 2) & (snapshot.type == 2)]
    centre, velocity = centre_of_mass(disc)
    spin = np.cross(disc.position - centre, disc.velocity - velocity).sum(axis=0)
    assert spin / np.linalg.norm(spin) == pytest.approx([np.sqrt(0.75), 0, 0.5], abs=0.01)

    # The first galaxy has the same particles as the model `galaxy`.
    first, alone = snapshot[galaxy_of(snapshot) == 1], evolve("galaxy:n=20000,seed=4", 0).snapshot()
    assert np.ptp(first.position - alone.position, axis=0).max() < 1e-4
    assert np.ptp(first.velocity - alone.velocity, axis=0).max() < 1e-4


def test_the_demo_warns_of_nothing(evolve):
    only_line, = evolve(ROOT / "examples/encounter.toml", 5).remarks
    assert re.search(r" info galaxy 2 starts .* expect a first pericentre of 6 ", only_line)


def assert_refused(driftwell, ic, words):
    done = driftwell("evolve", "--ic", ic, "--steps", 0, "--out", "/dev/null", "--json", check=False)
    assert (done.returncode, done.stdout) == (2, ""), done.stderr
    assert done.stderr.count("\n") == 1 and words in done.stderr, done.stderr


@pytest.mark.parametrize("ic, words", [
    ("galaxy:halo_slope=0", "halo has no positive distribution function"),
    ("encounter:2.bulge_slope=0,2.black_hole_mass=0.1,softening=0.01", "galaxy 2: its bulge has no positive"),
    ("galaxy:toomre_q=0.8,disc_height=0.5", "so thick and so cold"), ("galaxy:toomre_q=50", "toomre_q"),
    ("galaxy:black_hole_mass=1e4", "disc"), ("galaxy:disc_mass=-1", "disc_mass must"), ("galaxy:halo=king", "nfw or"),
    ("galaxy:halo_mass=0,disc_mass=0,bulge_mass=0", "needs a halo"), ("galaxy:n=2", "each of its 3 components"),
    ("galaxy:halo_scale=1e9", "farther out"), ("galaxy:pericentre=3", "no parameter 'pericentre'"),
    ("encounter:eccentricity=0.5,separation=100", "apocentre 30"), ("encounter:separation=5", "never has"),
    ("encounter:3.inclination=5", "no parameter '3.inclination'"), ("encounter:1.pericentre=5", "galaxy 1 has no"),
    ("encounter:n=100,1.n=100", "add up to 100"), ("encounter:n=100,1.n=40,2.n=40", "add up to 80"),
    ("encounter:alone=3", "alone must"), ("encounter:version=7", "version must"),
    ("encounter:2.x=5,2.pericentre=3", "no parameter 'pericentre'"), ("missing.toml", "no such file"),
])
def test_senseless_parameters_are_refused_with_the_reason(ic, words, driftwell):
    assert_refused(driftwell, ic, words)


@pytest.mark.parametrize("contents, words", [
    ("n = ", "line 1"), ("n = 5", "[[galaxy]]"), ("[[galaxy]]\nnode = [1, 2]", "line 2"),
    ("[[galaxy]]\nhalo = 'nfw,n=5'", "single word"), ("[[galaxy]]\ndisk_mass = 1", "no parameter 'disk_mass'"),
])
def test_senseless_files_are_refused(contents, words, driftwell, tmp_path):
    (tmp_path / "bad.toml").write_text(contents)
    assert_refused(driftwell, tmp_path / "bad.toml", words)
