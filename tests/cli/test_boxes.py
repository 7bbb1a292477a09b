"""Periodic, expanding boxes in `evolve`: their known answers, their bits, and the files that go in and come out."""

import dataclasses
import itertools
import re
import shlex
import subprocess
import sys

import h5py
import numpy as np
import pytest

from support.boxes import MEGAPARSEC_CM, Box, Universe, lattice, nearest, rippled_box, rippled_zoom
from support.program import ROOT, json_lines
from support.snapshots import read_hdf5

FROM_FILE = "--cosmology", "from-file"
PLANCK = "--cosmology", "omega_m=0.308,h=0.678"
SOFTENING = "--softening", 0.05


@dataclasses.dataclass
class Run:
    path: object
    lines: list
    stderr: str

    @property
    def digests(self):
        return [line["digest"] for line in self.lines]

    def kept(self, label):
        return self.path.with_name(f"{self.path.stem}_z{label}.hdf5")


@pytest.fixture
def run(driftwell, tmp_path):
    numbers = itertools.count()

    def evolve(ic, *flags, threads=2, env=None):
        out = tmp_path / f"out{next(numbers)}.hdf5"
        done = driftwell("evolve", "--ic", ic, "--out", out, "--json", "--threads", threads, *flags, env=env)
        return Run(out, json_lines(done.stdout), done.stderr)

    return evolve


@pytest.fixture
def ic(rng, tmp_path):
    return rippled_box(rng).write_gadget_hdf5(tmp_path / "ic.hdf5")


def header_of(path):
    with h5py.File(path) as file:
        return dict(file["Header"].attrs)


def sheets(count, across):
    """Planes of particles in a box of 100. If they are farther apart than their particles are, they pull as even sheets
    do, for which the theory is exact. A cubic lattice of 32 a side would itself add 0.2% (Marcos et al. 2006)."""
    return (np.indices((count, across, across)).reshape(3, -1).T + 0.5) * 100 / [count, across, across]


def plane_wave(places, side, wave, contrast):
    k = 2 * np.pi * np.array(wave) / side
    return np.outer(np.sin(places @ k), -contrast * k / (k @ k))


@pytest.mark.parametrize("universe, start", [
    (Universe(), 0.02),
    (Universe(omega_m=0.35, omega_lambda=0.55, omega_r=0.005, w0=-0.8, wa=0.4), 0.2),
], ids=["flat", "with radiation, curvature and changing dark energy"])
def test_linear_growth(universe, start, run, tmp_path):
    places = sheets(10, 20)
    wave = plane_wave(places, 100, [1, 0, 0], 0.3 * start)
    path = Box.growing(places, wave, 100, start, universe).write_swift(tmp_path / "ic.hdf5")
    done = run(path, "--cosmology", universe.keys(), "--softening", 0.8, "--until-redshift", 0, "--accuracy", 3e-3)
    end, (displacement, velocity) = read_hdf5(done.path), universe.growth(start, 1)
    assert (nearest(end.position - places, 100) * wave).sum() / (wave**2).sum() == pytest.approx(displacement, rel=1e-3)
    assert (end.velocity * wave).sum() / (wave**2).sum() == pytest.approx(velocity, rel=1e-3)


def test_zeldovichs_pancake(run, tmp_path):
    universe, places = Universe(), sheets(12, 36)
    displacement, _ = universe.growth(0.05, 0.5)
    wave = plane_wave(places, 100, [1, 0, 0], 0.9 / displacement)  # It ends at nine tenths of the first crossing.
    path = Box.growing(places, wave, 100, 0.05, universe).write_gadget_hdf5(tmp_path / "ic.hdf5")
    end = read_hdf5(run(path, *FROM_FILE, "--softening", 0.2, "--until-redshift", 1).path)
    error = nearest(end.position - places, 100) - wave * displacement
    assert np.linalg.norm(error) < 5e-3 * np.linalg.norm(wave * displacement)


@pytest.mark.parametrize("flags", [[], ["--physical-softening", 0.03]], ids=["comoving", "physical"])
def test_the_layzer_irvine_balance_holds_through_collapse(flags, ic, run):
    done = run(ic, *FROM_FILE, "--softening", 0.2, *flags, "--until-redshift", 1)
    steps, last = done.lines[1:], done.lines[-1]
    assert -2 < last["potential"] / last["kinetic"] < -1  # Haloes have formed.
    assert max(abs(line["imbalance"]) for line in steps) < 1e-2 and "warn" not in done.stderr
    if not flags:  # The same balance, from the printed energies alone.
        edges = np.array([line["scale_factor"] for line in done.lines])
        a = (edges[1:] + edges[:-1]) / 2
        kinetic, potential = (np.array([line[name] for line in steps]) for name in ("kinetic", "potential"))
        change = (a * (kinetic + potential))[-1] - (a * (kinetic + potential))[0]
        assert change == pytest.approx(-((kinetic[1:] + kinetic[:-1]) / 2 * np.diff(a)).sum(), rel=1e-2)


def test_a_zoom_lands_on_its_redshifts_goes_on_from_them_and_runs_back(rng, run, tmp_path):
    path = rippled_zoom(rng).write_gadget_binary(tmp_path / "zoom.dat")
    whole = run(path, *PLANCK, "--softening", "0,0.03,0,0,0,0.1",
                "--physical-softening", "0,0.003,0,0,0,0.01", "--until-redshift", 3, "--keep-redshifts", "9,4.5")
    for file, redshift in (whole.kept("9"), 9), (whole.kept("4p5"), 4.5), (whole.path, 3):
        assert header_of(file)["Time"] == 1 / (1 + redshift)
    assert header_of(whole.path)["NumPart_Total"][5] > 0
    rest = run(whole.kept("9"), "--until-redshift", 3, "--keep-redshifts", 4.5)
    assert 10 < len(rest.lines) < len(whole.lines) and rest.digests == whole.digests[-len(rest.lines):]
    assert rest.lines[-1]["imbalance"] == whole.lines[-1]["imbalance"]
    back = run(whole.path, "--backward", "--until-redshift", 49)
    assert back.digests == whole.digests[::-1]
    assert run(back.path, *FROM_FILE, "--steps", 7).digests == whole.digests[:8]


def test_the_bits_depend_on_no_thread_cpu_or_split_into_files(rng, run, tmp_path):
    box, flags = rippled_box(rng, 16, a=0.1), [*FROM_FILE, *SOFTENING, "--steps", 3]
    path = box.write_gadget_binary(tmp_path / "one")
    expected = run(path, *flags, threads=1).digests
    assert len(set(expected)) == 4
    for simd in "avx2", "portable":
        assert run(path, *flags, threads=3, env={"DRIFTWELL_SIMD": simd}).digests == expected
    assert run(box.write_gadget_binary(tmp_path / "three", files=3), *flags).digests == expected
    half = run(path, *FROM_FILE, *SOFTENING, "--steps", 1, "--particles-per-file", 1000)
    assert run(half.path.with_suffix(".0.hdf5"), *FROM_FILE, "--steps", 2).digests == expected[1:]


def test_every_generators_file_gives_the_same_box(rng, run, tmp_path):
    box = rippled_box(rng)
    h, end = box.universe.h, ["--until-redshift", 30]
    expected = read_hdf5(run(box.write_gadget_hdf5(tmp_path / "a.hdf5"), *FROM_FILE, *SOFTENING, *end).path)
    moved = nearest(expected.position - box.particles.position, box.side).std()
    bare = box.write_gadget_hdf5(tmp_path / "bare.hdf5", Omega0=None, OmegaLambda=None, HubbleParam=None)
    for path, length, flags in [
        (box.write_gadget_binary(tmp_path / "music"), 1, [*FROM_FILE, *SOFTENING]),
        (box.write_gadget_binary(tmp_path / "ngenic", 1000, files=2), 1000, [*FROM_FILE, "--softening", 50]),
        (box.write_swift(tmp_path / "swift.hdf5"), 1, [*PLANCK, "--softening", 0.05 / h]),
        (bare, 1, [*PLANCK, "--convention", "gadget", *SOFTENING]),
    ]:
        done = run(path, *flags, *end)
        assert run(done.path, *FROM_FILE, "--backward", "--steps", 1).digests == done.digests[:-3:-1]
        found, header = read_hdf5(done.path), header_of(done.path)
        assert header["UnitLength_in_cm"] * length == pytest.approx(MEGAPARSEC_CM)
        assert header["BoxSize"] == pytest.approx(box.side * length)
        assert np.abs(nearest(found.position / length - expected.position, box.side)).max() < 1e-3 * moved
        assert np.abs(found.velocity - expected.velocity).max() < 3e-3 * expected.velocity.std()
        assert found.mass == pytest.approx(expected.mass)


@pytest.mark.parametrize("redshift", [49, 1.5])
def test_musics_file_for_swift_has_its_redshift_in_place_of_the_scale_factor(redshift, rng, run, tmp_path):
    path = rippled_box(rng, a=1 / (1 + redshift)).write_swift(tmp_path / "ic.hdf5")
    with h5py.File(path, "r+") as file:
        file["Header"].attrs.update({"Scale-factor": float(redshift), "Omega0": 0.308, "HubbleParam": 0.678})
    assert header_of(run(path, *FROM_FILE, *SOFTENING, "--steps", 0).path)["Redshift"] == pytest.approx(redshift)


def test_monofonics_file_for_swift_gives_its_whole_cosmology(rng, run, tmp_path):
    universe = Universe(omega_lambda=0.692 - 9.1e-5, omega_r=9.1e-5, w0=-0.9, wa=0.1)
    path = mark_as_monofonics(rippled_box(rng, universe=universe).write_swift(tmp_path / "ic.hdf5"))
    flags = *SOFTENING, "--until-redshift", 40
    expected = run(path, "--cosmology", universe.keys(), *flags)
    with h5py.File(path, "r+") as file:
        file.create_group("ICs_parameters/Cosmology").attrs.update(
            Omega_m=0.308, Omega_DE=universe.omega_lambda, Omega_r=9.1e-5, h=0.678, w_0=-0.9, w_a=0.1)
    for cosmology in FROM_FILE, PLANCK:
        done = run(path, *cosmology, *flags)
        assert done.digests == expected.digests and "w0=-0.9,wa=0.1" in done.stderr


def mark_as_monofonics(path):
    with h5py.File(path, "r+") as file:
        file.create_group("ICs_parameters").attrs["LPT Order"] = 3
    return path


def test_radiation_is_never_guessed(rng, run, refused, tmp_path):
    def radiation(path, cosmology="from-file"):
        return header_of(run(path, "--cosmology", cosmology, *SOFTENING, "--steps", 0).path)["OmegaRadiation"]

    box, path = rippled_box(rng), tmp_path / "ic.hdf5"
    box.write_gadget_hdf5(path, OmegaLambda=0.692 - 7.83e-5)
    assert radiation(mark_as_monofonics(path)) == pytest.approx(7.83e-5)
    assert radiation(mark_as_monofonics(box.write_gadget_hdf5(path))) == 0
    assert radiation(box.write_gadget_hdf5(path, OmegaLambda=0.6919)) == 0
    assert "omega_r" in refused(mark_as_monofonics(box.write_swift(path)), *PLANCK, *SOFTENING)
    assert radiation(path, "omega_m=0.308,h=0.678,omega_r=9e-5") == 9e-5


@pytest.mark.parametrize("header, flags, cause", [
    (dict(Omega0=None, HubbleParam=None), FROM_FILE, "--convention"),
    (dict(Omega0=None), [*FROM_FILE, "--convention", "gadget"], "no omega_m"),
    ({}, [*FROM_FILE, "--convention", "swift"], "square of h"),
    (dict(Omega0=0.3), FROM_FILE, "makes omega_m = 0.308"),
    (dict(Redshift=0.0), FROM_FILE, "redshift=Z"),
    (dict(BoxSize=None), FROM_FILE, "no BoxSize"),
    (dict(BoxSize=[10.0, 10.0, 20.0]), FROM_FILE, "cube"),
    (dict(BoxSize=1.0), FROM_FILE, "does not fit"),
    (dict(ComovingIntegrationOn=0), FROM_FILE, "isolated"),
    ({}, ["--cosmology", "omega=0.3"], "omega"),
    ({}, ["--cosmology", "planck"], "from-file"),
    ({}, ["--step-scale", 0.5], "--cosmology is required"),
    ({}, [*FROM_FILE, "--step-scale", 0], "--step-scale"),
    ({}, [*FROM_FILE, "--dt", 0.1], "no --dt"),
    ({}, [*FROM_FILE, "--kernel", "plummer"], "no --kernel"),
    ({}, [*FROM_FILE, "--physics-version", 11], "12 or later"),
    ({}, [*FROM_FILE, "--backward"], "unedited snapshot"),
    ({}, [*FROM_FILE, "--until-redshift", 0], "either"),
])
def test_an_ambiguous_or_senseless_box_is_refused(header, flags, cause, rng, refused, tmp_path):
    assert cause in refused(rippled_box(rng).write_gadget_hdf5(tmp_path / "ic.hdf5", **header), *flags, *SOFTENING)


@pytest.mark.parametrize("factor, cause", [(0.02**0.5, "SWIFT's"), (1000, "another unit"), (0.02**1.5, "another unit")])
def test_velocities_that_do_not_fit_the_growing_mode_are_refused(factor, cause, rng, run, refused, tmp_path):
    box = rippled_box(rng)
    box.particles.velocity *= factor
    path = box.write_gadget_hdf5(tmp_path / "ic.hdf5")
    assert f"as if they had {cause}" in refused(path, *FROM_FILE, *SOFTENING)
    assert "warning" in run(path, *FROM_FILE, *SOFTENING, "--convention", "gadget", "--steps", 0).stderr


def test_forces_that_floats_cannot_give_are_refused(refused, tmp_path):
    places = lattice(12, 10)
    box = Box.growing(places, plane_wave(places, 10, [1, 0, 0], 1e-6), 10, 0.02, Universe())
    assert "pulls cancel" in refused(box.write_gadget_hdf5(tmp_path / "ic.hdf5"), *FROM_FILE, *SOFTENING)


def test_redshifts_that_cannot_be_reached_are_refused_before_any_work(ic, run, driftwell):
    def cause(path, *flags):
        done = driftwell("evolve", "--ic", path, *FROM_FILE, *SOFTENING, "--out", first.path, *flags, check=False)
        assert done.returncode == 2 and done.stderr.count("\n") == 1, done.stderr
        return done.stderr

    first = run(ic, *FROM_FILE, *SOFTENING, "--until-redshift", 40, "--keep-redshifts", 45)
    assert "before the input's" in cause(ic, "--until-redshift", 50)
    assert "beyond" in cause(ic, "--until-redshift", 40, "--keep-redshifts", 30)
    assert "would replace" in cause(ic, "--until-redshift", 40, "--keep-redshifts", 45)
    assert "the nearest is 45" in cause(first.path, "--backward", "--until-redshift", 44.9)
    assert "unedited" in cause(first.path, "--backward", "--until-redshift", 45, "--accuracy", 1e-2)


@pytest.mark.parametrize("length", [1, 1000], ids=["Mpc", "kpc"])
def test_yt_reads_a_snapshot_in_physical_units(length, rng, run, tmp_path):
    import yt

    box = rippled_box(rng, a=0.25)
    path = box.write_gadget_binary(tmp_path / "ic", length)
    out = run(path, *FROM_FILE, "--softening", 0.05 * length, "--steps", 0).path
    dataset = yt.load(out)
    data = dataset.all_data()
    order = np.argsort(data["all", "particle_index"].d)
    assert dataset.cosmological_simulation and dataset.current_redshift == 3 and dataset.hubble_constant == 0.678
    assert dataset.domain_width.to("Mpccm/h").d == pytest.approx([10] * 3, rel=1e-5)
    assert data["all", "particle_position"].to("Mpccm/h").d[order] == pytest.approx(box.particles.position, abs=1e-4)
    assert data["all", "particle_velocity"].to("km/s").d[order] == pytest.approx(box.particles.velocity, abs=1e-3)
    assert data["all", "particle_mass"].to("1e10*Msun/h").d == pytest.approx(box.particles.mass, rel=1e-3)
    assert header_of(out)["MassTable"][1] == pytest.approx(box.particles.mass[0])  # Halo finders look there.


def test_a_pool_refuses_a_box_and_nothing_takes_one_for_isolated(ic, run, refused, driftwell, tmp_path):
    own, physics = run(ic, *FROM_FILE, *SOFTENING, "--steps", 0).path, [*SOFTENING, "--dt", 1e-3, "--G", 43.0071]
    assert "evolve --cosmology" in refused(own)
    for flags in [ic, *FROM_FILE, *SOFTENING, "--until-redshift", 0], [ic, *physics], [own]:
        done = driftwell("run", "--dir", tmp_path / "run", "--ic", *flags, check=False)
        assert done.returncode == 2 and "driftwell evolve" in done.stderr and "pool" in done.stderr
    done = driftwell("submit", "--ic", ic, *FROM_FILE, check=False)
    assert done.returncode == 2 and "a pool cannot run" in done.stderr
    assert not (tmp_path / "run").exists()


def test_the_guides_script_measures_the_power_of_a_wave(run, tmp_path):
    places = lattice(16, 50)
    path = Box.growing(places, plane_wave(places, 50, [0, 1, 0], 0.05), 50, 0.02, Universe()).write_gadget_binary(
        tmp_path / "ic", 1000)
    out, picture = run(path, *FROM_FILE, "--softening", 50, "--steps", 0).path, tmp_path / "web.png"
    printed = subprocess.check_output([sys.executable, ROOT / "python/examples/cosmic_web.py", out, picture], text=True)
    power = np.loadtxt(printed.splitlines())[:, 1]
    # Two of the first shell's 18 waves have half of the contrast each.
    assert power[0] == pytest.approx(50**3 * 0.025**2 * 2 / 18, rel=0.02) and power[1:].max() < 1e-2 * power[0]
    assert picture.read_bytes().startswith(b"\x89PNG")


def test_the_guides_commands_work_as_written(rng, driftwell, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    box = rippled_box(rng, 8, side=2)
    box.write_gadget_hdf5(tmp_path / "ics.hdf5")
    rippled_zoom(rng, side=1).write_gadget_binary(tmp_path / "zoom.dat")
    page = (ROOT / "docs/using/boxes.md").read_text().replace("\\\n", "")
    forward, draw, zoom, again, backward = map(shlex.split, re.findall(r"^    (\S.*)", page, re.MULTILINE))
    zoom[zoom.index("--until-redshift") + 1] = "9"  # So fine a softening needs thousands of steps.
    for command in forward, zoom, again, backward:
        assert command[0] == "driftwell"
        driftwell(*command[1:], "--threads", 2)
    assert draw[0] == "python3" and draw[-2] == ">"
    printed = subprocess.check_output([sys.executable, ROOT / draw[1], *draw[2:-2]], text=True)
    assert (np.loadtxt(printed.splitlines()) > 0).all() and (tmp_path / "web.png").read_bytes().startswith(b"\x89PNG")

    redshifts = {"box_z3": 3, "box_z1": 1, "box": 0, "z0": 9, "start": 49}
    assert {name: header_of(f"{name}.hdf5")["Redshift"] for name in redshifts} == pytest.approx(redshifts)
    assert np.array_equal(read_hdf5(tmp_path / "same.hdf5").position, read_hdf5(tmp_path / "box.hdf5").position)
    assert read_hdf5(tmp_path / "start.hdf5").position == pytest.approx(box.particles.position, abs=1e-6)
