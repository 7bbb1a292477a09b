"""The advised step sees every substep, a default step allows for external potentials, and a lost energy is told."""

import numpy as np
import pytest

from support.snapshots import Snapshot
from support.workloads import PLUNGE, Workload

DWARF = "galaxy:n=500,softening=0.1,halo_mass=0.003,halo_scale=0.7,halo_cutoff=1.5,disc_mass=0,bulge_mass=0"
HOST = "--external", "nfw:mass=55,scale=16", "--external", "miyamoto-nagai:mass=7.5,a=3,b=0.28"


def least_advised(result):
    return min(line["advised_dt"] for line in result.lines[1:])


def test_a_step_advises_what_its_worst_substep_does(evolve):
    ic, *flags = *PLUNGE, "--dt", 3e-4
    single, whole = evolve(ic, 150, *flags), evolve(ic, 1, *flags, "--substeps", 150)
    assert whole.lines[1]["advised_dt"] == least_advised(single) < single.lines[-1]["advised_dt"] / 10
    assert whole.lines[1]["energy"] == single.lines[-1]["energy"] and "too coarse" in whole.stderr


@pytest.mark.parametrize("substeps", [3, 6])
@pytest.mark.parametrize("partner", [5, 3], ids=["hole", "star"])
def test_hole_substeps_advise_as_many_times_the_step_of_a_plain_run(partner, substeps, evolve):
    pair = Snapshot.of([[-0.002, 0, 0], [0.002, 0, 0]], [[0, -8, 0], [0, 8, 0]], type=[5, partner])
    softening = [0, 0, 0, 0.001, 0, 0.001]
    plain = evolve(Workload(pair, softening, 1e-6, G=1), 100 * substeps)
    split = evolve(Workload(pair, softening, 1e-6 * substeps, G=1), 100, "--hole-substeps", substeps)
    assert least_advised(split) == pytest.approx(substeps * least_advised(plain), rel=0.1)


@pytest.mark.parametrize("ic, external, end", [
    ("plummer:n=1000", ("--external", "plummer:mass=3,scale=0.3"), 0.5),
    ("plummer:n=300", ("--external", "hernquist:mass=30,scale=1"), 0.2),
    (DWARF + ",x=100,z=30,vy=10", HOST, 1.2),
], ids=["core", "cusp", "plunge"])
def test_a_default_step_allows_for_external_potentials(ic, external, end, evolve):
    dt = evolve(ic, 1, *external).lines[1]["time"]
    result = evolve(ic, int(np.ceil(end / dt)), *external)
    assert 0.3 < dt / least_advised(result) < 1.5
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=0.01)


@pytest.mark.parametrize("ic", ["plummer:n=200,mass=1e-3,radius=3", "collapse:n=200,mass=0.01,radius=3"])
def test_the_default_step_resolves_a_fall_through_an_external_cusp(ic, evolve):
    bulge = "--external", "hernquist:mass=1,scale=0.5"
    dt = evolve(ic, 1, *bulge).lines[1]["time"]
    result = evolve(ic, int(np.ceil(0.3 / dt)), *bulge)
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=0.02)


def test_a_core_smaller_than_the_softening_sets_the_default_and_the_advised_step(evolve):
    ic, *core = "plummer:n=30,radius=1", "--softening", 0.5, "--external", "plummer:mass=100,scale=0.01"
    result = evolve(ic, 5000, *core)
    assert 0.3 < result.lines[1]["time"] / least_advised(result) < 1.5
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=0.01)


def test_a_small_point_mass_that_no_particle_nears_leaves_the_default_step(evolve):
    satellite = "galaxy:n=500,softening=0.3,halo_mass=1,halo_scale=8,disc_mass=0,bulge_mass=0,x=30,vy=160"
    alone = evolve(satellite, 1, *HOST).lines[1]["time"]
    with_hole = evolve(satellite, 1, *HOST, "--external", "plummer:mass=4e-4,scale=1e-6").lines[1]["time"]
    assert with_hole == pytest.approx(alone, rel=0.1)


def test_particles_that_fly_past_a_small_point_mass_do_not_pause_the_run(evolve):
    result = evolve("plummer:n=20000", 30, "--external", "plummer:mass=1e-3,scale=1e-6")
    assert result.lines[1]["time"] < 1.5 * least_advised(result)
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=1e-4)


def test_a_small_point_mass_hardly_shortens_the_default_step_of_a_radial_orbit(evolve):
    satellite = "galaxy:n=500,softening=0.3,halo_mass=1,halo_scale=8,disc_mass=0,bulge_mass=0,x=30"
    alone = evolve(satellite, 1, *HOST).lines[1]["time"]
    assert evolve(satellite, 1, *HOST, "--external", "plummer:mass=4e-4,scale=1e-6").lines[1]["time"] > alone / 2


def test_the_default_step_resolves_a_thin_external_disc(evolve):
    result = evolve("plummer:n=300,seed=1", 3000, "--external", "miyamoto-nagai:mass=10,a=3,b=0.01",
                    "--external", "nfw:mass=1000,scale=16")
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"], rel=0.01)


def test_the_default_step_resolves_a_flattened_logarithmic_potential(evolve):
    result = evolve("plummer:n=300,mass=1,radius=1", 10_000, "--external", "logarithmic:speed=220,core=0.1,qz=0.02")
    assert result.lines[-1]["energy"] == pytest.approx(result.lines[1]["energy"],
                                                       abs=0.02 * result.lines[-1]["kinetic"])


def test_the_advised_step_resolves_a_flattened_logarithmic_potential(evolve):
    model, sheet = "plummer:n=300,mass=1,radius=1", ("--external", "logarithmic:speed=220,core=0.1,qz=0.02")
    advised = least_advised(evolve(model, 1000, *sheet))
    result = evolve(model, round(0.03 / advised), *sheet, "--dt", advised)
    assert "the energy has changed" not in result.stderr
    assert least_advised(evolve(model, 1000, *sheet, "--physics-version", 12)) > 1.5 * advised


def test_a_distant_orbit_and_physics_version_10_keep_the_models_own_step(evolve):
    own = evolve(DWARF, 1).lines[1]["time"]
    assert evolve(DWARF + ",x=300,vy=120", 1, *HOST).lines[1]["time"] == own
    assert evolve(DWARF + ",x=100,vy=10", 1, *HOST, "--physics-version", 10).lines[1]["time"] == own


def test_a_default_step_allows_for_a_softening_that_replaces_the_models_wider_ones(evolve):
    model = "galaxy:n=5e3,softening=0.05,halo_softening=0.5,black_hole_mass=0.5,black_hole_softening=0.5"
    result = evolve(model, 20, "--softening", 0.05)
    assert result.lines[1]["time"] < 1.5 * least_advised(result)


def test_a_step_that_is_long_but_not_coarse_draws_a_warning_once_the_energy_changes(evolve):
    dt = 3 * evolve("plummer:n=100", 1).lines[1]["time"]
    result = evolve("plummer:n=100", 1000, "--dt", dt)
    assert result.stderr.count("the energy has changed by") == 1
