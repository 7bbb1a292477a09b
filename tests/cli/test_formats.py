"""Every format gives the same particles, and what Driftwell writes is read rightly by others."""

import h5py
import numpy as np
import pytest

from support import workloads
from support.cloud import cloud
from support.snapshots import read_hdf5, write_gadget, write_hdf5, write_tipsy

PHYSICS = workloads.Workload(None).flags()

WRITERS = {
    "hdf5 in single precision": (write_hdf5, dict(real="f4", ids="u4")),
    "hdf5 big-endian with signed IDs": (write_hdf5, dict(real=">f8", ids=">i4")),
    "hdf5 with a mass table": (write_hdf5, dict(mass_table=True)),
    "hdf5 in 12 files": (write_hdf5, dict(files=12, mass_table=True)),
    "gadget 1": (write_gadget, dict()),
    "gadget 1 big-endian and wide": (write_gadget, dict(order=">", real="f8", ids="u8")),
    "gadget 1 in 3 files": (write_gadget, dict(files=3)),
    "gadget 2": (write_gadget, dict(labelled=True, ids="u8")),
    "gadget 2 big-endian in 2 files": (write_gadget, dict(labelled=True, order=">", files=2)),
    "tipsy standard": (write_tipsy, dict()),
    "tipsy native": (write_tipsy, dict(order="<")),
    "tipsy unpadded": (write_tipsy, dict(order="<", padded=False)),
}


@pytest.fixture
def snapshot(rng):
    """Gas, dark matter of one mass and stars of many, in a form that every format can hold."""
    stars = workloads.blob(rng, 5, type=4)
    stars.mass *= rng.random(5)
    return (workloads.blob(rng, 100, type=0) + workloads.blob(rng, 400) + stars).in_single_precision()


@pytest.mark.parametrize("name", WRITERS)
def test_every_format_gives_the_same_run(name, snapshot, evolve, tmp_path):
    write, options = WRITERS[name]
    flags = *PHYSICS, "--gas-as-collisionless"
    plain = evolve(write_hdf5(tmp_path / "plain.hdf5", snapshot), 1, *flags)
    other = evolve(write(tmp_path / "other", snapshot, time=2.5, **options), 1, *flags)
    assert other.digests == plain.digests
    assert [line["time"] for line in other.lines] == [2.5, 2.5005]


def test_step_zero_is_the_input(snapshot, evolve):
    snapshot.id = np.sort(np.uint64(2**64 - 1) - snapshot.id * np.uint64(2**50))
    snapshot.id[0] = 0
    result = evolve(workloads.Workload(snapshot), 0, "--gas-as-collisionless")
    written = result.snapshot()
    for field in "id", "type", "mass":
        assert np.array_equal(getattr(written, field), getattr(snapshot, field))
    assert written.position.dtype == written.velocity.dtype == np.float64
    assert np.abs(written.position - snapshot.position).max() < 2e-5 * 0.05
    assert np.abs(written.velocity - snapshot.velocity).max() < 1e-6
    assert evolve(result.path, 0).digests == result.digests, "gas need not be accepted twice"


def test_a_snapshot_in_several_files_reads_back(evolve):
    whole = evolve("merger:n=150000", 0)
    split = evolve("merger:n=150000", 0, "--particles-per-file", 70000)
    files = sorted(split.path.parent.glob(f"{split.path.stem}.*"))
    assert [file.name for file in files] == [f"{split.path.stem}.{k}.hdf5" for k in range(3)]
    assert np.array_equal(read_hdf5(*files).position, whole.snapshot().position)
    assert evolve(files[0], 0).digests == whole.digests


def test_the_header_and_the_lines_agree(evolve):
    result = evolve("merger:n=2000", 3, "--dt", "-5e-4")
    assert [(line["step"], line["n"]) for line in result.lines] == [(step, 2000) for step in range(4)]
    assert {"energy", "momentum", "angular_momentum", "wall_s", "costs"} <= result.lines[-1].keys()
    with h5py.File(result.path) as file:
        assert file["Header"].attrs["Time"] == result.lines[-1]["time"] == 3 * -5e-4
        assert np.array_equal(file["Header"].attrs["NumPart_Total"], result.snapshot().counts())


@pytest.mark.parametrize("flags, kiloparsecs, solar_masses, km_per_s", [
    ([], 1, 1e10, 1),
    (["--particles-per-file", 1500], 1, 1e10, 1),
    (["--unit-length", 3.085678e18, "--unit-mass", 1.989e33, "--unit-velocity", 100], 1e-3, 1, 1e-3),
])
def test_yt_reads_the_units(flags, kiloparsecs, solar_masses, km_per_s, evolve, tmp_path):
    import yt

    evolve("merger:n=2000", 1, "--forces", *flags)
    files = sorted(tmp_path.glob("*.hdf5"))
    dataset = yt.load(files[0])  # yt keeps only a weak reference to it.
    written, data = read_hdf5(*files), dataset.all_data()
    order = np.argsort(data["all", "particle_index"])
    assert np.allclose(data["all", "particle_position"].to_value("kpc")[order], written.position * kiloparsecs, 1e-3, 0)
    assert np.allclose(data["all", "particle_mass"].to_value("Msun")[order], written.mass * solar_masses, 1e-3, 0)
    assert np.allclose(data["all", "particle_velocity"].to_value("km/s")[order], written.velocity * km_per_s, 1e-3, 0)


def test_yt_loads_gas_in_other_units(evolve, tmp_path):
    import yt

    particles = cloud(600, seed=1)
    particles.type[:300] = 0
    flags = "--softening", 0.1, "--dt", 1e-4, "--G", 1, "--gas-as-collisionless"
    written = evolve(write_hdf5(tmp_path / "ic.hdf5", particles), 1, *flags)
    dataset = yt.load(written.path)
    assert sorted(dataset.all_data()["all", "particle_index"]) == sorted(particles.id)
    assert np.isfinite(dataset.all_data()["PartType0", "particle_position"]).all()


def test_units_pass_from_input_to_output(evolve):
    first = evolve("plummer:n=10", 0, "--unit-length", 100)
    with h5py.File(evolve(first.path, 0).path) as file:
        assert file["Header"].attrs["UnitLength_in_cm"] == 100


@pytest.mark.parametrize("flags, length_cm", [([], 3.085678e21), (["--unit-length", 3.085678e18], 3.085678e18)])
def test_the_units_group_and_the_time_in_gigayears(flags, length_cm, evolve):
    with h5py.File(evolve("plummer:n=10", 4, "--dt", 0.25, *flags).path) as file:
        units = file["Units"].attrs
        assert units["UnitLength_in_cm"] == units["Unit length in cgs (U_L)"][0] == length_cm
        assert units["UnitMass_in_g"] == units["Unit mass in cgs (U_M)"][0] == 1.989e43
        assert units["UnitTime_in_s"] == units["Unit time in cgs (U_t)"][0] == length_cm / 1e5
        assert file["Header"].attrs["Time_GYR"] == pytest.approx(0.977792 * length_cm / 3.085678e21, rel=1e-6)


KPC, MSUN, KM = 3.085678e21, 1.989e33, 1e5


@pytest.mark.parametrize("ic, flags, G, units", [
    ("plummer:n=10", [], 43007.1, [KPC, 1e10 * MSUN, KM]),
    ("plummer:n=10", ["--G", 1], 1, [KPC, 1e10 * MSUN, 207.38 * KM]),
    ("plummer:n=10,G=1", ["--unit-velocity", KM], 1, [KPC, 232_520 * MSUN, KM]),
    ("plummer:n=10", ["--G", 4.301e-6], 4.301e-6, [KPC, MSUN, KM]),
    ("plummer:n=10", ["--unit-length", KPC / 1000, "--unit-mass", MSUN], 4.30071e-3, [KPC / 1000, MSUN, KM]),
    ("export", ["--G", 1, "--unit-velocity", 207.38 * KM], 1, [KPC, 1e10 * MSUN, 207.38 * KM]),
    ("export", ["--unit-mass", 100 * MSUN, "--unit-velocity", 1e-4 * KM], 43007.1, [KPC, 100 * MSUN, 1e-4 * KM]),
])
def test_the_units_agree_with_G(ic, flags, G, units, evolve):
    result = evolve(evolve("plummer:n=10", 0).path if ic == "export" else ic, 1, *flags)
    with h5py.File(result.path) as file:
        header = file["Header"].attrs
        written = [header[name] for name in ("UnitLength_in_cm", "UnitMass_in_g", "UnitVelocity_in_cm_per_s")]
        assert written == pytest.approx(units, rel=1e-4)
        assert file["Driftwell"].attrs["G"] == pytest.approx(G, rel=1e-4)
        gigayears = np.sqrt(G * written[0]**3 / (6.674e-8 * written[1])) / 3.15576e16
        assert header["Time_GYR"] == pytest.approx(header["Time"] * gigayears, rel=1e-3)


def test_the_user_is_told_of_a_derived_unit_and_a_contradiction_is_refused(evolve, driftwell):
    assert "207.4 km/s" in evolve("plummer:n=10", 0, "--G", 1).stderr
    done = driftwell("evolve", "--ic", "plummer:n=10", "--steps", 0, "--out", "/dev/null", "--G", 1, "--unit-length", KPC,
                     "--unit-mass", 1e10 * MSUN, "--unit-velocity", KM, check=False)
    assert done.returncode == 2 and done.stderr.count("\n") == 1 and "43007" in done.stderr
