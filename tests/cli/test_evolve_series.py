"""`evolve` writes a series of snapshots, stops at a given time, and runs backward without being told the time step."""

import h5py
import numpy as np
import pytest

from support.program import json_lines
from support.snapshots import read_hdf5

MODEL = "merger:n=3000"  # Its default time step needs all 17 digits.


@pytest.fixture
def evolve_with(driftwell, tmp_path):
    def run(ic, *flags, out="out.hdf5", check=True):
        return driftwell("evolve", "--ic", ic, "--out", tmp_path / out, "--json", "--threads", 2, *flags, check=check)

    return run


def test_each_snapshot_of_a_series_is_what_a_run_to_that_step_writes(evolve, tmp_path):
    series = evolve(MODEL, 7, "--snapshot-every", 3, "--forces")
    assert sorted(path.name for path in tmp_path.iterdir()) == \
        ["out0.hdf5", "out0_000000.hdf5", "out0_000003.hdf5", "out0_000006.hdf5"]
    assert series.digests == evolve(MODEL, 7).digests
    found, expected = read_hdf5(tmp_path / "out0_000003.hdf5"), evolve(MODEL, 3, "--forces").snapshot()
    assert np.array_equal(found.position, expected.position)
    assert np.array_equal(found.acceleration, expected.acceleration)
    with h5py.File(tmp_path / "out0_000006.hdf5") as file:
        assert file["Header"].attrs["Time"] == series.lines[6]["time"]


def test_backward_retraces_the_steps_and_forward_repeats_them(evolve):
    there = evolve(MODEL, 30)
    back = evolve(there.path, 30, "--backward")
    assert back.digests == there.digests[::-1]
    assert evolve(back.path, 30, "--forward").digests == there.digests


@pytest.mark.parametrize("flags, steps", [
    (["--until", 0], 0), (["--until", 0.003], 3), (["--until", 0.0031], 4), (["--until", -0.007, "--backward"], 7),
])
def test_it_stops_at_the_first_step_that_reaches_the_end_time(flags, steps, evolve_with):
    assert json_lines(evolve_with(MODEL, "--dt", 0.001, *flags).stdout)[-1]["step"] == steps


def test_the_end_time_counts_from_the_snapshots_own(evolve, evolve_with):
    there = evolve(MODEL, 10)
    assert json_lines(evolve_with(there.path, "--until", 0, "--backward").stdout)[-1]["digest"] == there.digests[0]


@pytest.mark.parametrize("flags, words", [
    (["--until", -1], "--backward"), (["--until", 1, "--backward"], "--forward"), (["--until", "nan"], "--until"),
    (["--until", 1, "--steps", 1], "--until"), (["--steps", 1, "--snapshot-every", 0], "--snapshot-every"),
    (["--steps", 1, "--forward", "--backward"], "--forward"), (["--steps", 1, "--forward", "--dt", -1], "--forward"),
])
def test_contradictions_are_refused(flags, words, evolve_with, tmp_path):
    done = evolve_with(MODEL, *flags, check=False)
    assert done.returncode == 2 and words in done.stderr, done.stderr
    assert not list(tmp_path.iterdir())


def test_a_split_output_replaces_only_the_parts_of_an_earlier_one(driftwell, tmp_path):
    split = "evolve", "--ic", "plummer:n=300", "--steps", 0, "--out", tmp_path / "sphere.hdf5", "--particles-per-file", 100
    driftwell(*split)
    driftwell(*split)
    whole = tmp_path / "sphere.1.hdf5"
    driftwell("evolve", "--ic", "plummer:n=300", "--steps", 1, "--out", whole)
    before = whole.read_bytes()
    assert driftwell(*split, check=False).returncode == 2 and whole.read_bytes() == before
