"""Bad input gives status 2 and one line that names the problem, prints no step, and leaves no file."""

import h5py
import numpy as np
import pytest

from support import workloads
from support.snapshots import write_gadget, write_hdf5, write_tipsy


@pytest.fixture
def snapshot(rng):
    return workloads.blob(rng, 200) + workloads.blob(rng, 100, type=4)


@pytest.fixture
def attempt(driftwell, tmp_path):
    """Runs `evolve` with sound flags but for `changes`. A flag changed to None is left out."""

    def run(ic, changes=()):
        flags = {"--ic": ic, "--softening": 0.05, "--dt": 5e-4, "--G": 1, "--steps": 0, "--threads": 1,
                 "--out": tmp_path / "out.hdf5"} | dict(changes)
        words = (word for flag, value in flags.items() if value is not None for word in (flag, value))
        return driftwell("evolve", "--json", *words, check=False)

    return run


@pytest.fixture
def refused(attempt, tmp_path):
    def check(ic, words, changes=()):
        before = set(tmp_path.iterdir())
        done = attempt(ic, changes)
        assert (done.returncode, done.stdout) == (2, ""), done.stderr
        assert done.stderr.count("\n") == 1 and words in done.stderr, done.stderr
        assert set(tmp_path.iterdir()) == before

    return check


@pytest.mark.parametrize("flag, value", [
    *(("--softening", value) for value in (None, 0, -1, "nan", "inf", "wide", "")),
    *(("--softening", lengths) for lengths in ("1,2", "1,1,1,1,0,1", "1,1,1,1,1,1,")),
    *(("--dt", value) for value in (None, 0, "nan", "inf", "1e999", "1s")),
    *(("--G", value) for value in (None, 0, -1, "nan")),
    *(("--steps", value) for value in (None, -1, 1.5, "many")),
    *(("--threads", value) for value in (0, -2, 10**6)),
    *(("--accuracy", value) for value in (0, 2, "nan")),
    ("--kernel", "cubic"), ("--unit-mass", -1), ("--out", None), ("--ic", None), ("--ic", ""), ("--colour", "red"),
])
def test_senseless_flags(flag, value, snapshot, refused, tmp_path):
    refused(write_hdf5(tmp_path / "in.hdf5", snapshot), flag, {flag: value})


@pytest.mark.parametrize("ic, words", [
    ("merger:n=0", "n must"), ("merger:n=2.5", "whole"), ("merger:n=1e30", "n must"), ("plummer:seed=-1", "seed"),
    ("plummer:colour=3", "colour"), ("collapse:n", "key=value"), ("spiral:n=10", "built-in"),
])
def test_senseless_models(ic, words, refused):
    refused(ic, words)


@pytest.mark.parametrize("out", ["no/such/folder.hdf5", "."])
def test_an_output_that_cannot_be_written(out, refused, tmp_path):
    refused("plummer:n=10", "cannot write", {"--out": tmp_path / out})


@pytest.mark.parametrize("write", [write_hdf5, write_gadget, write_tipsy])
@pytest.mark.parametrize("field, value, words", [
    ("position", np.nan, "251 has a non-finite position"), ("velocity", -np.inf, "251 has a non-finite velocity"),
    ("mass", np.inf, "251 has a non-finite mass"), ("mass", -1, "251 has a negative mass"), ("type", 0, "gas"),
])
def test_bad_values(write, field, value, words, snapshot, refused, tmp_path):
    getattr(snapshot, field)[250] = value
    refused(write(tmp_path / "in", snapshot), words)


@pytest.mark.parametrize("write", [write_hdf5, write_gadget])
@pytest.mark.parametrize("files", [1, 3])
def test_duplicate_ids(write, files, snapshot, refused, tmp_path):
    snapshot.id[250] = snapshot.id[11]
    refused(write(tmp_path / "in", snapshot, files), "duplicate particle ID 12")


def test_an_outlier_that_no_grid_can_hold(snapshot, refused, tmp_path):
    snapshot.position[7, 1] = 1e30
    refused(write_hdf5(tmp_path / "in", snapshot), "grid")


@pytest.mark.parametrize("write", [write_hdf5, write_gadget, write_tipsy])
@pytest.mark.parametrize("kept", [100, 3000, -1])
def test_truncated_files(write, kept, snapshot, refused, tmp_path):
    path = write(tmp_path / "in", snapshot)
    path.write_bytes(path.read_bytes()[:kept])
    refused(path, "truncated")


def test_files_that_are_no_snapshots(snapshot, refused, tmp_path):
    refused(tmp_path / "in", "missing")
    refused(tmp_path, "not a regular file")
    (tmp_path / "in").touch()
    refused(tmp_path / "in", "empty")
    (tmp_path / "in").write_text("x y z\n" * 100)
    refused(tmp_path / "in", "format")
    refused(write_hdf5(tmp_path / "in", snapshot[:0]), "no particles")


@pytest.mark.parametrize("write, suffix", [(write_hdf5, ".hdf5"), (write_gadget, "")])
def test_files_that_do_not_belong_together(write, suffix, snapshot, refused, tmp_path):
    first, second = write(tmp_path / "in", snapshot, 3), tmp_path / f"in.1{suffix}"
    refused(second, "give the first")
    write(tmp_path / "later", snapshot, 3, time=1.0).replace(second)
    refused(first, "differ in their time")
    second.unlink()
    refused(first, f"{second}: the file is missing")


def replace(name, change):
    def edit(file):
        values = change(file.pop(name)[:])
        if values is not None:
            file[name] = values

    return edit


def set_header(**values):
    return lambda file: file["Header"].attrs.update(values)


@pytest.mark.parametrize("edit, words", [
    (lambda file: file.pop("Header"), "no Header"),
    (lambda file: file.pop("PartType4"), "PartType4 is missing"),
    (replace("PartType1/Velocities", lambda values: None), "Velocities is missing"),
    (replace("PartType1/Masses", lambda values: None), "Masses is missing"),
    (replace("PartType1/Masses", lambda values: values[1:]), "199 rows"),
    (replace("PartType1/Coordinates", lambda values: values[:, :2]), "2 columns"),
    (replace("PartType1/ParticleIDs", lambda values: values + 0.5), "integers"),
    (replace("PartType1/ParticleIDs", lambda values: -values.astype(int)), "negative"),
    (set_header(NumPart_ThisFile=[0, 200, 0, 0, 0, 0], NumPart_Total=[0, 200, 0, 0, 0, 0]), "100 rows"),
    (set_header(NumPart_Total=[0, 201, 0, 0, 100, 0]), "total counts"),
    (set_header(NumPart_ThisFile=[0, 200, 0, 0, 100, 0, 5]), "type 6"),
    (set_header(NumFilesPerSnapshot=2), "one of 2 files"),
    (set_header(Time=np.nan), "time"),
    (set_header(Time="noon"), "Time"),
])
def test_inconsistent_hdf5(edit, words, snapshot, refused, tmp_path):
    path = write_hdf5(tmp_path / "in.hdf5", snapshot)
    with h5py.File(path, "r+") as file:
        edit(file)
    refused(path, words)


def test_junk_in_the_high_words_of_our_own_file_changes_no_particle(driftwell, reference, tmp_path):
    path = tmp_path / "in.hdf5"
    driftwell("evolve", "--ic", "plummer:n=200", "--steps", 0, "--out", path)
    with h5py.File(path, "r+") as file:
        set_header(NumPart_Total_HighWord=[0, 1, 0, 0, 0, 0])(file)
    assert reference(path, 0) == reference("plummer:n=200", 0)


@pytest.mark.parametrize("write, options", [(write_gadget, {}), (write_gadget, {"labelled": True}), (write_tipsy, {})])
def test_a_damaged_header_never_crashes(write, options, snapshot, attempt, rng, tmp_path):
    path = write(tmp_path / "in", snapshot, **options)
    sound = path.read_bytes()
    for offset in range(0, 160, 3):
        path.write_bytes(sound[:offset] + rng.bytes(1) + sound[offset + 1:])
        done = attempt(path)
        assert done.returncode in (0, 2), f"byte {offset}: {done.stderr}"


def test_damaged_attributes_never_crash(snapshot, attempt, tmp_path):
    """One of these bytes makes HDF5 1.10 abort."""
    path = write_hdf5(tmp_path / "in.hdf5", snapshot)
    sound = path.read_bytes()
    first = sound.index(b"NumPart_ThisFile")
    for offset in range(first + 100, first + 200):
        path.write_bytes(sound[:offset] + b"\x80" + sound[offset + 1:])
        done = attempt(path)
        assert done.returncode == 0 or (done.returncode, done.stderr.count("\n")) == (2, 1), f"{offset}: {done.stderr}"


@pytest.mark.parametrize("physics", [{"--physics-version": 5}, {"--G": 43007.1}])
def test_a_particle_that_would_leave_the_grid_stops_the_run(physics, snapshot, attempt, tmp_path):
    snapshot.velocity[41, 0] = 1e12 / 5e-4
    done = attempt(write_hdf5(tmp_path / "in", snapshot), {"--steps": 1000, **physics})
    last_step = len(done.stdout.splitlines()) - 1
    assert done.returncode == 1 and last_step >= 5, "1e14 softening lengths are five steps away"
    assert f"stopped at step {last_step}" in done.stderr and "42" in done.stderr and "grid" in done.stderr
    assert not (tmp_path / "out.hdf5").exists()
