"""Each way in which other codes save particles gives the run of a plain file, or a message that names the cause."""

import gzip
import resource
import struct

import h5py
import numpy as np
import pytest

from support.snapshots import Snapshot, count_in_yt_sphere, write_gadget, write_hdf5, write_tipsy
from support.workloads import Workload, blob

PHYSICS = Workload(None).flags()


@pytest.fixture
def snapshot(rng):
    return (blob(rng, 300) + blob(rng, 60, 6, type=4) + blob(rng, 40, 8, type=4)).in_single_precision()


@pytest.fixture
def assert_plain(snapshot, evolve, tmp_path):
    expected = evolve(write_hdf5(tmp_path / "plain.hdf5", snapshot), 0, *PHYSICS).digests

    def check(path):
        assert evolve(path, 0, *PHYSICS).digests == expected

    return check


def with_gadget4_header(path, types, order, labelled):
    contents, start = path.read_bytes(), 16 * labelled
    old = struct.unpack_from(order + "6i6d2d2i6I2i", contents, start + 4)
    counts, masses, totals = ((list(values) + [0] * types)[:types] for values in (old[:6], old[6:12], old[16:22]))
    header = struct.pack(f"{order}{2 * types}q{types}d3di4x2q", *counts, *totals, *masses, old[12], 0, 0, old[23], 0, 0)
    marker = struct.pack(order + "I", len(header))
    path.write_bytes(contents[:start] + marker + header + marker + contents[start + 264:])


def test_gadget4_binary_files(snapshot, assert_plain, tmp_path):
    for types, order, labelled in (6, "<", False), (5, ">", True), (9, "<", True):
        first = write_gadget(tmp_path / "in", snapshot, 2, order=order, labelled=labelled, ids="u8")
        for path in tmp_path.glob("in.?"):
            with_gadget4_header(path, types, order, labelled)
        assert_plain(first)


def test_totals_that_were_never_set(snapshot, assert_plain, tmp_path):
    first = write_gadget(tmp_path / "in", snapshot, 2)
    with open(first, "r+b") as file:
        file.seek(4 + 168)
        file.write(b"junk" * 6)
    assert_plain(first)
    for unset in dict(NumPart_Total=[0] * 6), dict(NumPart_Total_HighWord=[-7, 3, 0, 0, 0, 0]):
        first = write_hdf5(tmp_path / "in.hdf5", snapshot, 2)
        with h5py.File(first, "r+") as file:
            file["Header"].attrs.update(unset)
        assert_plain(first)


def rewrite(change):
    def edit(group):
        for name in list(group):
            group[name] = change(group.pop(name)[:])

    return edit


def rename(**names):
    return lambda group: [group.move(old, new) for old, new in names.items()]


def compress(group):
    for name in list(group):
        group.create_dataset(name, data=group.pop(name)[:], compression="lzf", shuffle=True, fletcher32=True)


def classes_by_id(group):
    masses, ids = group.pop("Masses")[:], group.pop("ParticleIDs")[:]
    rows = [(k, masses[i], 0.1, ids[i]) for k, i in enumerate(np.flatnonzero(np.diff(masses, prepend=-1)))]
    group["classes"] = np.array(rows, [("class", "u1"), ("mass", "f8"), ("soft", "f8"), ("start", "u8")])
    group.attrs["iOrder"] = ids[0]


def classes_by_particle(group):
    masses, numbers = np.unique(group.pop("Masses")[:], return_inverse=True)
    group["classes"] = np.array(list(enumerate(masses)), [("class", "u1"), ("mass", "f8")])
    group["class"] = numbers.astype("u1")


def test_tables_under_other_names_and_in_other_forms(snapshot, assert_plain, tmp_path):
    for edit in (rename(Velocities="Velocity", Masses="Mass"), rename(Masses="DynamicalMasses"), classes_by_id,
                 classes_by_particle, compress, rewrite(np.ravel), rewrite(lambda values: values.astype("f4")),
                 rewrite(lambda values: np.atleast_2d(values.T))):
        with h5py.File(write_hdf5(tmp_path / "in.hdf5", snapshot), "r+") as file:
            edit(file["PartType1"])
            edit(file["PartType4"])
        assert_plain(tmp_path / "in.hdf5")


def test_tables_that_cannot_be_read(snapshot, refused, tmp_path):
    with h5py.File(write_hdf5(tmp_path / "in.hdf5", snapshot), "r+") as file:
        file["PartType4/ParticleIDs"] = file.pop("PartType4/ParticleIDs")[:].astype("f4") * 2.0**20
    assert "may have rounded" in refused(tmp_path / "in.hdf5", *PHYSICS)
    with h5py.File(write_hdf5(tmp_path / "in.hdf5", snapshot), "r+") as file:
        masses = file.pop("PartType4/Masses")[:]
        file.create_dataset("PartType4/Masses", data=masses, compression=32013, allow_unknown_filter=True)
    assert "Masses is compressed with ZFP" in refused(tmp_path / "in.hdf5", *PHYSICS)
    assert "in.hdf5" in refused(tmp_path / "in", *PHYSICS)
    (tmp_path / "in.gz").write_bytes(gzip.compress(write_tipsy(tmp_path / "std", snapshot).read_bytes()))
    assert "gzip" in refused(tmp_path / "in.gz", *PHYSICS)


def test_pkdgravs_units(snapshot, evolve, tmp_path):
    with h5py.File(write_hdf5(tmp_path / "in.hdf5", snapshot), "r+") as file:
        file.create_group("Units").attrs.update(KpcUnit=2.0, MsolUnit=4.65e5)
    with h5py.File(evolve(tmp_path / "in.hdf5", 0, *Workload(None, G=1.0).flags()).path) as file:
        units = [file["Header"].attrs[f"Unit{name}"] for name in ("Length_in_cm", "Mass_in_g", "Velocity_in_cm_per_s")]
    np.testing.assert_allclose(units, [6.171e21, 9.249e38, 1e5], rtol=1e-3)


def test_other_layouts_of_tipsy(snapshot, assert_plain, refused, tmp_path):
    frame = write_tipsy(tmp_path / "in", snapshot).read_bytes()
    (tmp_path / "doubles").write_bytes(frame[:28] + b"junk" + np.frombuffer(frame[32:], ">f4").astype(">f8").tobytes())
    assert_plain(tmp_path / "doubles")
    last = write_tipsy(tmp_path / "in", snapshot[:350], time=2).read_bytes()
    (tmp_path / "frames").write_bytes(frame * 2 + last)
    message = refused(tmp_path / "frames", *PHYSICS)
    assert "3 Tipsy frames" in message and f"tail -c {len(last)}" in message


@pytest.mark.parametrize("order, labelled, widths", [("<", False, "ffQ"), (">", False, "ddQ"), ("<", True, "ddI")])
def test_gadget_markers_that_wrap_to_zero(order, labelled, widths, refused, tmp_path):
    """The file is sparse. Its first particle stops the reader, and the message shows the widths that it has taken."""
    count = 2**30
    header = struct.pack(order + "I6i6d184xI", 256, 0, count, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 256)
    with open(tmp_path / "in", "wb") as file:
        file.write(labelled * struct.pack(order + "I4s2I", 8, b"HEAD", 264, 8) + header)
        for label, code, first in zip((b"POS ", b"VEL ", b"ID  "), widths, ([1, 1, 1], [0, 0, np.inf], [77])):
            file.write(labelled * struct.pack(order + "I4s2I", 8, label, 8, 8) + bytes(4))
            start, size = file.tell(), count * len(first) * struct.calcsize(code)
            for offset in 0, size // 2:
                file.seek(start + offset)
                file.write(struct.pack(order + code * len(first), *first))
            file.seek(start + size)
            file.write(bytes(4))
    message = refused(tmp_path / "in", *PHYSICS)
    (tmp_path / "in").unlink()
    assert "particle 77 has a non-finite velocity (inf)" in message


def test_tipsy_counts_beyond_32_bits(refused, tmp_path):
    high, low = divmod(5 * 10**9, 2**32)
    with open(tmp_path / "in", "wb") as file:
        file.write(struct.pack(">d6I2f", 0, low, 3, 0, low, 0, high | high << 16, 1, np.nan))
        file.truncate(32 + 36 * 5 * 10**9)
    message = refused(tmp_path / "in", *PHYSICS)
    (tmp_path / "in").unlink()
    assert "particle 1 has a non-finite position" in message


def test_many_files_cost_little_more_than_one(rng, evolve, tmp_path):
    def cpu_seconds(files):
        path = write_hdf5(tmp_path / "in.hdf5", blob(rng, 400), files)
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        evolve(path, 0, *PHYSICS, threads=1)
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before

    assert cpu_seconds(40) < 10 * cpu_seconds(1)


def test_yt_reads_a_split_output_whose_first_file_has_no_gas(rng, evolve, tmp_path):
    centre, halo = [40, -40, 40], Snapshot.of(rng.normal(0, 50, (3000, 3)), 1, 1e-3)
    snapshot = Snapshot.of(rng.normal(centre, 2, (200, 3)), 1, 1e-3, 0) + halo
    evolve(Workload(snapshot), 0, "--gas-as-collisionless", "--particles-per-file", 400)
    with h5py.File(tmp_path / "out0.0.hdf5") as file:
        assert file["Header"].attrs["NumPart_ThisFile"][0] == 0
    inside = np.linalg.norm(snapshot.position - centre, axis=1) < 30
    assert count_in_yt_sphere(tmp_path / "out0.0.hdf5", centre, 30) == inside.sum()


def test_near_misses_in_an_encounters_file(evolve, refused, tmp_path):
    for name, factor in ("a.toml", "0.5"), ("b.TOML", '"0.5"'), ("c.txt", "0.5"):
        (tmp_path / name).write_text(f"n = 500\n[[galaxy]]\n[[galaxy]]\nmass_factor = {factor}\n")
    assert evolve(tmp_path / "a.toml", 0).digests == evolve(tmp_path / "b.TOML", 0).digests
    assert ".toml" in refused(tmp_path / "c.txt", *PHYSICS)
