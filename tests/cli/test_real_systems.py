"""Haloes have the virial mass, spin and anisotropy that are asked for, and galaxies can come from files."""

import h5py
import numpy as np
import pytest

from support.discs import G
from support.snapshots import write_hdf5

HALO = "galaxy:n=2e5,disc_mass=0,bulge_mass=0"
PHYSICS = "--softening", 0.2, "--dt", 1e-4


def radii(snapshot):
    return np.linalg.norm(snapshot.position, axis=1)


def virial_radius(halo, hubble=0.07):
    r = np.sort(radii(halo))
    return r[np.cumsum(halo.mass) / r**3 > 100 * hubble**2 / G][-1]


@pytest.mark.parametrize("model, m200, c, hubble", [(HALO, 120, 12, 70), ("galaxy:n=2e5,mass_factor=0.01", 2, 4, 200)])
def test_virial_mass_and_concentration(model, m200, c, hubble, evolve):
    snapshot = evolve(f"{model},m200={m200},concentration={c},hubble={hubble}", 0).snapshot()
    halo, r200 = snapshot[snapshot.type == 1], np.cbrt(G * m200 / 100 / (hubble / 1000)**2)
    x = np.array([0.5, 1, 3, c])
    nfw = np.log(1 + x) - x / (1 + x)
    found = [halo.mass[radii(halo) < radius].sum() for radius in x * r200 / c]
    np.testing.assert_allclose(found, m200 * nfw / nfw[-1], rtol=5e-3 if model == HALO else 0.01)  # A disc flattens it.


@pytest.mark.parametrize("model, spin", [("galaxy:n=2e5", 0.05), (f"{HALO},m200=50,halo_beta=0.3", -0.08)])
def test_spin(model, spin, evolve):
    snapshot = evolve(f"{model},halo_spin={spin}", 0).snapshot()
    halo = snapshot[snapshot.type == 1]
    radius = virial_radius(halo)
    inside = halo[radii(halo) < radius]
    momentum = np.cross(inside.position, inside.velocity).mean(axis=0)
    assert momentum / np.sqrt(2 * G * inside.mass.sum() * radius) == pytest.approx([0, 0, spin], abs=1.5e-3)
    assert np.abs(halo.velocity.mean(axis=0)).max() < 1e-3


@pytest.mark.filterwarnings("ignore::DeprecationWarning")  # galpy's own.
@pytest.mark.parametrize("beta, radius", [(0.5, None), (0.25, None), (-0.5, None), (0, 40)])
def test_anisotropic_dispersions_are_galpys(beta, radius, evolve):
    df, potential = pytest.importorskip("galpy.df"), pytest.importorskip("galpy.potential")
    sphere = potential.HernquistPotential(amp=2, a=1)
    exact = df.osipkovmerrittHernquistdf(sphere, ra=radius / 20) if radius else df.constantbetaHernquistdf(sphere, beta)
    halo = evolve(f"{HALO},halo=hernquist,halo_scale=20,halo_cutoff=2e5,halo_beta={beta}"
                  + (f",halo_anisotropy_radius={radius}" if radius else ""), 0).snapshot()
    for inner, outer in (4, 12), (12, 30), (30, 100):
        shell = halo[(radii(halo) > inner) & (radii(halo) < outer)]
        places = np.quantile(radii(shell), np.linspace(0.05, 0.95, 10)) / 20
        variances = np.array([exact.sigmar(r)**2 for r in places]) * G * 80 / 20
        expected = variances.mean(), (variances * 2 * (1 - np.array([exact.beta(r) for r in places]))).mean()
        radial = (((shell.position * shell.velocity).sum(axis=1) / radii(shell))**2).mean()
        found = radial, (shell.velocity**2).sum(axis=1).mean() - radial
        assert np.sqrt(found) == pytest.approx(np.sqrt(expected), rel=0.02)


@pytest.mark.parametrize("keys", ["halo_beta=0.3,halo_anisotropy_radius=300", "m200=100,halo_beta=-0.4,halo_spin=0.1"])
def test_such_a_halo_beside_a_disc_obeys_the_virial_theorem(keys, evolve):
    snapshot = evolve(f"galaxy:n=1e5,{keys}", 0, "--forces").snapshot()
    for type in 1, 2:
        part = snapshot[snapshot.type == type]
        virial = -(part.position * part.acceleration).sum(axis=0)
        assert (part.velocity**2).sum(axis=0) == pytest.approx(virial, rel=0.04)


def test_a_softening_for_each_component(evolve):
    result = evolve("galaxy:n=2e4,softening=0.1,halo_softening=0.6,bulge_softening=0.2", 1)
    line = result.lines[1]
    assert 0.6 < line["time"] / line["advised_dt"] < 1.05
    flagged = evolve("galaxy:n=2e4,softening=0.1", 1, "--softening", "0,0.6,0.1,0.2,0,0", "--dt", repr(line["time"]))
    assert flagged.digests == result.digests


def test_a_galaxy_from_a_file_takes_the_place_of_a_built_in_one(evolve, tmp_path):
    orbit = "inclination = 50\nnode = 20\npericentre = 15\nseparation = 100\n"
    (tmp_path / "built.toml").write_text(f"[[galaxy]]\nn = 2000\n[[galaxy]]\nn = 30000\nmass_factor = 0.3\n{orbit}")
    (tmp_path / "mixed.toml").write_text(f"[[galaxy]]\nn = 2000\n[[galaxy]]\nfile = 'second.hdf5'\n{orbit}")
    second = evolve(f"{tmp_path}/built.toml:alone=2,2.inclination=0,2.node=0", 0).snapshot()
    second.id -= np.uint64(2 << 40)
    second.position += [500, -70, 3]
    second.velocity += [40, 50, -600]
    write_hdf5(tmp_path / "second.hdf5", second)

    built = evolve(tmp_path / "built.toml", 0).snapshot()
    mixed = evolve(tmp_path / "mixed.toml", 0, *PHYSICS).snapshot()
    for name in "id", "type", "mass":
        np.testing.assert_array_equal(getattr(mixed, name), getattr(built, name))
    assert np.abs(mixed.position - built.position).max() < 1 and np.abs(mixed.velocity - built.velocity).max() < 4

    file = tmp_path / "second.hdf5"
    twins = evolve(f"encounter:1.file={file},2.file={file},2.x=80,2.vy=100", 0, *PHYSICS).snapshot()
    np.testing.assert_allclose(twins.position[30_000:] - twins.position[:30_000] - [80, 0, 0], 0, atol=1e-4)
    np.testing.assert_allclose(twins.velocity[30_000:] - twins.velocity[:30_000] - [0, 100, 0], 0, atol=1e-4)


def test_a_galaxys_file_in_other_units_is_converted(evolve, tmp_path):
    plain = evolve("plummer:n=500", 0).snapshot()
    write_hdf5(tmp_path / "kpc.hdf5", plain)
    plain.position, plain.mass = plain.position * 0.7e-3, plain.mass * 0.7
    with h5py.File(write_hdf5(tmp_path / "mpc.hdf5", plain), "r+") as file:
        file["Header"].attrs.update(UnitLength_in_cm=3.085678e24, HubbleParam=0.7)
    text = f"encounter:1.file={tmp_path}/kpc.hdf5,2.file={tmp_path}/mpc.hdf5,2.x=80"
    twins = evolve(text, 0, *PHYSICS).snapshot()
    np.testing.assert_allclose(twins.position[500:] - twins.position[:500] - [80, 0, 0], 0, atol=1e-4)
    np.testing.assert_allclose(twins.mass[500:], twins.mass[:500])


@pytest.mark.parametrize("ic, words", [
    ("galaxy:m200=100,halo_mass=3", "take the place of halo_mass"), ("galaxy:concentration=5", "needs m200"),
    (f"{HALO},halo_spin=0.5", "at most 0."), (f"{HALO},halo_beta=0.5,halo_slope=0.5", "less anisotropic"),
    ("encounter:2.file=a.hdf5", "needs --softening and --dt")])
def test_what_is_refused(ic, words, refused):
    assert words in refused(ic)
