"""A step that is not sound is marked wherever a user meets it."""

import io
import json
import os
import warnings

import h5py
import numpy as np
import pytest

import driftwell as package
from support.program import FAULTY_BINARY, driftwell, wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

IC = "merger:n=8000,seed=11"


def spoil_after_step_20(labs):
    """Returns a kept step, with a snapshot, that lies beyond those on which a faulty server has worked."""
    labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 20, "--keep-every", 10, "--snapshot-every", 10)
    wait_for_step(labs, 20)
    command = [FAULTY_BINARY, "server", *labs.flags("d", labs.invite("d"))]
    labs.launch("d", command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
    labs.wait_for_members(*"abcd")
    labs.operate("resume", "--steps", 100_000)
    last = wait_until(lambda: status_of(labs)["run"]["in_doubt"], "the failed audit")["last_step"] // 10 * 10 + 20
    wait_until(lambda: status_of(labs)["step"] >= last, "a later snapshot")
    labs.operate("pause")
    return last


def connect(labs, run):
    return package.connect(labs.servers["a"].url, token=(labs.pool / "token").read_text().strip(), run=run)


def mark_in(file):
    with h5py.File(file) as snapshot:
        return snapshot["Driftwell"].attrs.get("Doubt", b"").decode().partition(":")[0]


def ask(labs, path):
    return wait_until(lambda: (answer := labs.request("a", path)).status == 200 and answer, path)


def test_every_answer_export_and_snapshot_of_a_step_in_doubt_is_marked(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        late = spoil_after_step_20(labs)
        for name, step in ("before", 10), ("after", late):
            labs.operate("submit", "--run", "main", "--branch", step, "--name", name, "--steps", step + 10)
            wait_for_step(labs, step + 10, name)

        for run, step, mark in [("main", 10, ""), ("main", late, "in_doubt"), ("before", 20, ""), ("after", 10, ""),
                                ("after", late + 10, "in_doubt")]:
            root = f"/v1/runs/{run}/steps/{step}"
            for path in (root, f"{root}/sums", f"{root}/projection?format=png", f"{root}/download",
                         f"/v1/runs/{run}/tracks?ids=5&steps={step}"):
                assert ask(labs, path).headers.get("Driftwell-Standing", "") == mark, path
            assert get_json(labs, root).get("standing", "") == mark
            assert get_json(labs, f"/v1/runs/{run}/history?from={step}")["commits"][0].get("standing", "") == mark
            assert ("in_doubt" in np.load(io.BytesIO(ask(labs, f"{root}/particles?format=npz").body))) == bool(mark)
            assert mark_in(io.BytesIO(ask(labs, f"{root}/particles").body)) == mark

            where = "--from", labs.pool, "--run", run, "--step", step
            exported = driftwell("export", *where, "--out", tmp_path / "out.hdf5", "--particles-per-file", 5000)
            assert [mark_in(tmp_path / f"out.{part}.hdf5") for part in (0, 1)] == [mark, mark]
            for printed in exported, driftwell("query", "sums", *where):
                assert ("in doubt" in printed.stderr) == bool(mark)
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                connect(labs, run).at(step).sums()
            assert [each.filename for each in caught if each.category is package.DoubtWarning] == [__file__] * bool(mark)

        run = connect(labs, "main")
        files = wait_until(lambda: [file for file in run.snapshots() if f"{late:06}" in file["name"]], "the snapshot")
        assert {file["standing"] for file in files} == {"in_doubt"}
        with pytest.warns(package.DoubtWarning):
            assert {mark_in(path) for path in run.download(files, tmp_path / "snapshots")} == {"in_doubt"}
        assert "in_doubt" in json.loads(driftwell("record", "--from", labs.pool, "--run", "after").stdout)
