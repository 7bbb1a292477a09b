"""An input is read as it is or refused, and it cannot make Driftwell read any other file."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import h5py
import numpy as np
import pytest

from support import workloads
from support.snapshots import read_hdf5, write_gadget, write_hdf5

COUNT = 400
PHYSICS = "--softening", 0.5, "--dt", 1e-4, "--G", 43007.1


@pytest.fixture
def ic(rng, tmp_path):
    return write_hdf5(tmp_path / "in.hdf5", workloads.blob(rng, COUNT))


@pytest.fixture
def refusal(driftwell):
    def run(path):
        done = driftwell("evolve", "--ic", path, *PHYSICS, "--steps", 0, "--out", "/dev/null", check=False, timeout_s=60)
        assert done.returncode == 2, done.stderr
        return done.stderr

    return run


def external_storage(file, other):
    del file["PartType1/ParticleIDs"]
    file["PartType1"].create_dataset("ParticleIDs", (COUNT,), "u8", external=[(other, 0, 8 * COUNT)])


def virtual_dataset(file, other):
    layout = h5py.VirtualLayout((COUNT, 3), "f8")
    layout[:] = h5py.VirtualSource(other, "PartType1/Velocities", (COUNT, 3))
    del file["PartType1/Velocities"]
    file["PartType1"].create_virtual_dataset("Velocities", layout)


def link_of(name):
    def edit(file, other):
        file.pop(name, None)
        file[name] = h5py.ExternalLink(other, name if name.startswith("Part") else "Header")

    return edit


def soft_link_through_a_link(file, other):
    del file["PartType1/Masses"]
    file["elsewhere"] = h5py.ExternalLink(other, "/")
    file["PartType1/Masses"] = h5py.SoftLink("/elsewhere/PartType1/Masses")


@pytest.mark.parametrize("edit", [external_storage, virtual_dataset, soft_link_through_a_link,
                                  *map(link_of, ["PartType1/Masses", "PartType1", "Header", "Units", "Driftwell"])])
def test_no_other_file_is_opened(edit, ic, refusal, tmp_path):
    other = shutil.copy(ic, tmp_path / "private.hdf5")
    with h5py.File(ic, "r+") as file:
        edit(file, str(other))
    assert "must hold its own values" in refusal(ic)
    other.unlink()
    os.mkfifo(other)  # Whoever opens this waits for ever.
    assert "must hold its own values" in refusal(ic)


def test_the_reader_inherits_none_of_the_operators_secrets(binary, rng, tmp_path):
    """A crafted file can make the library copy its own memory into the particles."""
    ic = write_hdf5(tmp_path / "in.hdf5", workloads.blob(rng, 400_000), files=40)
    command = [binary, "evolve", "--ic", ic, *map(str, PHYSICS), "--steps", "0", "--out", "/dev/null"]
    seen = []
    while not seen:
        with subprocess.Popen(command, env={**os.environ, "DRIFTWELL_TOKEN": "a secret"}) as parent:
            while parent.poll() is None:
                with contextlib.suppress(OSError):
                    for child in Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().split():
                        if any(tmp_path == link.readlink().parent for link in Path(f"/proc/{child}/fd").iterdir()):
                            seen.append(Path(f"/proc/{child}/environ").read_bytes())
                time.sleep(0.001)
        assert parent.returncode == 0
    assert not any(b"a secret" in environment for environment in seen)


@pytest.mark.parametrize("field, chunks, written", [
    ("Masses", (50,), np.s_[:200]), ("Masses", None, None), ("Velocities", None, None),
    ("Velocities", (400, 1), np.s_[:, :2]), ("Coordinates", (150, 3), np.s_[:300]),
])
def test_values_that_were_never_written(field, chunks, written, ic, refusal):
    with h5py.File(ic, "r+") as file:
        values = file["PartType1"].pop(field)[:]
        table = file["PartType1"].create_dataset(field, values.shape, "f8", chunks=chunks)
        if written is not None:
            table[written] = values[written]
    assert f"{field} is incomplete" in refusal(ic)


def test_compressed_chunks_and_soft_links_are_read(ic, evolve):
    expected = evolve(ic, 0, *PHYSICS).digests
    with h5py.File(ic, "r+") as file:
        values = file["PartType1"].pop("Velocities")[:]
        file.create_dataset("speeds", data=values, chunks=(150, 2), compression="gzip")
        file["PartType1/Velocities"] = h5py.SoftLink("/speeds")
        file.create_group("PartType6")["Coordinates"] = np.zeros((0, 3))
    assert evolve(ic, 0, *PHYSICS).digests == expected


@pytest.mark.parametrize("name", ["PartType6", "PartType12"])
def test_particles_that_the_header_does_not_count(name, ic, refusal):
    with h5py.File(ic, "r+") as file:
        file.copy("PartType1", name)
    assert name in refusal(ic)


def test_a_file_with_the_name_of_a_model(rng, refusal, evolve, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_gadget(tmp_path / "plummer", workloads.blob(rng, COUNT))
    assert "./plummer for the file, or plummer: for the model" in refusal("plummer")
    assert len(evolve("./plummer", 0, *PHYSICS).snapshot()) == COUNT
    assert len(evolve("plummer:", 0, *PHYSICS).snapshot()) > COUNT


@pytest.mark.parametrize("group, attributes", [
    ("Units", {"Unit length in cgs (U_L)": [3.085678e24], "Unit mass in cgs (U_M)": [1.989e46],
               "Unit time in cgs (U_t)": [3.085678e19]}),
    ("Header", {"UnitLength_In_CGS": 3.085678e24, "UnitMass_In_CGS": 1.989e46, "UnitVelocity_In_CGS": 1e5}),
    ("Parameters", {"UnitLength_in_cm": 3.085678e24, "UnitMass_in_g": 1.989e46}),
], ids=["SWIFT", "GIZMO", "two of three"])
def test_the_units_of_other_codes_are_kept(group, attributes, ic, evolve):
    with h5py.File(ic, "r+") as file:
        file.require_group(group).attrs.update(attributes)
    with h5py.File(evolve(ic, 0, *PHYSICS).path) as file:
        found = [file["Header"].attrs[name] for name in ("UnitLength_in_cm", "UnitMass_in_g", "UnitVelocity_in_cm_per_s")]
    assert found == pytest.approx([3.085678e24, 1.989e46, 1e5])


@pytest.mark.parametrize("steps, flags", [(3, ["--external", "nfw:mass=80,scale=16"]), (0, ["--kernel", "plummer"])])
def test_a_split_snapshot_that_mixes_two_runs(steps, flags, ic, driftwell, refusal, tmp_path):
    for name, more in ("a", []), ("b", flags):
        driftwell("evolve", "--ic", ic, *PHYSICS, *more, "--steps", steps, "--particles-per-file", COUNT // 2,
                  "--out", tmp_path / f"{name}.hdf5")
    (tmp_path / "b.1.hdf5").replace(tmp_path / "a.1.hdf5")
    assert len(read_hdf5(tmp_path / "a.0.hdf5", tmp_path / "a.1.hdf5")) == COUNT
    assert "inconsistent" in refusal(tmp_path / "a.0.hdf5")
