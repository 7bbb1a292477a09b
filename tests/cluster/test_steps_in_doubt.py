"""A step that is not sound is marked wherever a user meets it, until a recheck settles it."""

import io
import json
import os
import re
import warnings

import h5py
import numpy as np
import pytest
from PIL import Image

import driftwell as package
from support.hostile import HONEST, HOSTILE, pool_with_hostile_lab
from support.hostile_leader import hostile_leader
from support.program import FAULTY_BINARY, driftwell, evolve_digests, wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

IC = "merger:n=8000,seed=11"


def add_faulty_server(labs):
    command = [FAULTY_BINARY, "server", *labs.flags("d", labs.invite("d"))]
    labs.launch("d", command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
    labs.wait_for_members(*"abcd")


def spoil_after_step_20(labs):
    """Returns a kept step, with a snapshot, that lies beyond those on which a faulty server has worked."""
    labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 20, "--keep-every", 10, "--snapshot-every", 10)
    wait_for_step(labs, 20)
    add_faulty_server(labs)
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


def mark_in_png(png):
    picture = Image.open(io.BytesIO(png))
    picture.load()
    return picture.info.get("Warning", "").partition(":")[0]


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
            for _ in "computed", "cached":
                assert mark_in_png(ask(labs, f"{root}/projection?format=png").body) == mark
            for query, rows in ("projection?pixels=32&", 32), ("particles?", get_json(labs, root)["n"]):
                npy = ask(labs, f"{root}/{query}format=npy").body
                assert len(np.load(io.BytesIO(npy))) == rows
                assert npy[10:].partition(b"\n")[0].partition(b"# ")[2].partition(b":")[0].decode() == mark

            where = "--from", labs.pool, "--run", run, "--step", step
            exported = driftwell("export", *where, "--out", tmp_path / "out.hdf5", "--particles-per-file", 5000)
            assert [mark_in(tmp_path / f"out.{part}.hdf5") for part in (0, 1)] == [mark, mark]
            for printed in exported, driftwell("query", "sums", *where):
                assert ("in doubt" in printed.stderr) == bool(mark)
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                connect(labs, run).at(step).sums()
            warned_at = [each.filename for each in caught if each.category is package.DoubtWarning]
            assert warned_at == ([__file__] if mark else [])

        run = connect(labs, "main")
        files = wait_until(lambda: [file for file in run.snapshots() if f"{late:06}" in file["name"]], "the snapshot")
        assert {file["standing"] for file in files} == {"in_doubt"}
        with pytest.warns(package.DoubtWarning):
            assert {mark_in(path) for path in run.download(files, tmp_path / "snapshots")} == {"in_doubt"}
            pictures = run.series("picture", 10, late, every=late - 10, pixels=32)
        assert [mark_in_png(picture.png) for picture in pictures] == ["", "in_doubt"]
        assert "in_doubt" in json.loads(driftwell("record", "--from", labs.pool, "--run", "after").stdout)


def test_a_recheck_finds_the_first_wrong_step_and_its_advice_gives_the_true_run(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        # Without audits the faulty server is sure to spoil a step, and only its revocation raises the question.
        labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 25, "--keep-every", 10, "--audit-share", 0)
        wait_for_step(labs, 25)
        add_faulty_server(labs)
        labs.operate("resume", "--steps", 100_000)
        wait_until(lambda: any(each["name"] == "d" and each["owned"] for each in status_of(labs)["servers"]), "work")
        labs.advance(10)
        late = status_of(labs)["step"]
        labs.servers.pop("d").kill()
        labs.operate("revoke", "lab", "d")
        labs.operate("query", "pin", "--step", late)  # The last kept step may be older than that server's first.

        verdict = labs.operate("recheck", check=False)
        shown = [digest for _, digest in get_json(labs, f"/v1/record?every=1&to={late}")["digests"]]
        sound = evolve_digests(IC, late)
        first_wrong = next(step for step in range(late + 1) if shown[step] != sound[step])
        run = get_json(labs, "/v1/status?current=1")["run"]
        assert (verdict.returncode, run["state"], run["wrong"]["first_step"]) == (1, "paused", first_wrong)
        assert "standing" not in get_json(labs, "/v1/steps/20")

        export = "export", "--from", labs.pool, "--step", late, "--out", tmp_path / "wrong.hdf5"
        assert driftwell(*export, check=False).returncode == 2 and not (tmp_path / "wrong.hdf5").exists()
        driftwell(*export, "--allow-wrong")
        step = connect(labs, "main").at(late)
        with pytest.raises(package.BadRequest, match="allow_wrong"):
            step.save(tmp_path / "saved.hdf5")
        with pytest.warns(package.DoubtWarning):
            step.save(tmp_path / "saved.hdf5", allow_wrong=True)
        assert mark_in(tmp_path / "wrong.hdf5") == mark_in(tmp_path / "saved.hdf5") == "wrong"
        evolved = driftwell("evolve", "--ic", tmp_path / "wrong.hdf5", "--steps", 0, "--out", tmp_path / "next.hdf5")
        assert "is not sound" in evolved.stderr

        replay, branch = re.findall(r"`driftwell (.*?)`", verdict.stderr)
        driftwell(*replay.split(), "--from", labs.pool)
        labs.operate(*branch.split(), "--name", "again", "--steps", late)
        status = wait_for_step(labs, late, "again")
        assert status["digest"] == sound[late] and "standing" not in status


def test_a_recheck_clears_true_steps_and_outlasts_its_leader(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 150, "--keep-every", 50)
        wait_for_step(labs, 150)
        labs.operate("submit", "--branch", 100, "--name", "side", "--steps", 200, "--new-grid")
        wait_for_step(labs, 200, "side")
        labs.operate("revoke", "lab", "e")
        labs.servers.pop("e").kill()
        assert get_json(labs, "/v1/status?current=1")["standing"] == "unconfirmed"

        status = status_of(labs)
        order = json.dumps({"run": str(int(status["run"]["id"], 16)), "recheck": True}).encode()
        wait_until(lambda: labs.signed_request("a", "/v1/admin/commands", order).status == 200, "the order")
        labs.servers.pop(status["leader"]).kill()
        wait_until(lambda: "standing" not in status_of(labs), "the recheck to end with no client")
        assert get_json(labs, "/v1/runs/main/status?current=1")["run"]["unconfirmed"]["first_step"] == 101
        assert "is sound" in labs.operate("recheck", "--run", "main").stdout
        assert "unconfirmed" not in json.loads(driftwell("record", "--from", labs.pool, "--run", "main").stdout)


def test_a_recheck_finds_a_false_commit_that_the_operators_machine_cannot_recompute(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        with hostile_leader(labs) as leader:
            leader.commit([leader.false_commit(leader.end)], history_end=leader.end + 1)
        labs.operate("revoke", "lab", HOSTILE, "--check-for", "0s")
        assert f"--branch {leader.end - 1} " in labs.operate("recheck", check=False).stderr
        assert get_json(labs, "/v1/status?current=1")["run"]["wrong"]["first_step"] == leader.end


def test_a_recheck_finds_the_false_energies_of_a_true_step(tmp_path):
    """The leader knows the next step's digest from an equal run, and commits it before the pool computes it."""
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        for name, steps in ("true", 6), ("spoiled", 5):
            labs.operate("submit", "--ic", IC, "--name", name, "--steps", steps)
            run = int(wait_for_step(labs, steps, name)["run"]["id"], 16)
        labs.operate("pause", "--run", "spoiled")
        assert labs.signed_request("a", "/v1/admin/commands", b'{"run": "%d", "set_last_step": 6}' % run).status == 200
        with hostile_leader(labs) as leader:
            commit = leader.commits[-1]
            commit.run, commit.kinetic = run, 2 * commit.kinetic
            leader.commit([commit], history_end=7)
        labs.operate("revoke", "lab", HOSTILE)
        assert "--branch 5 " in labs.operate("recheck", "--run", "spoiled", check=False).stderr
        assert get_json(labs, "/v1/runs/spoiled/status?current=1")["standing"] == "false_energies"
        assert "are unconfirmed" in labs.operate("submit", "--run", "true", "--branch", 6, "--steps", 6).stderr
        assert "is sound" in labs.operate("recheck", "--run", "true").stdout


def test_a_server_that_computes_wrongly_during_the_recheck_condemns_no_true_run(tmp_path):
    with pool_of(tmp_path, "abce") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 20, "--substeps", 2, "--audit-share", 1)
        wait_for_step(labs, 20)
        labs.operate("revoke", "lab", "e")
        labs.servers.pop("e").kill()
        add_faulty_server(labs)
        assert "is sound" in labs.operate("recheck").stdout
        assert "standing" not in get_json(labs, "/v1/status?current=1")


def test_run_marks_its_lines_for_as_long_as_the_doubt_lasts(start_pool):
    pool = start_pool("--ic", "plummer:n=2000", "--dt", 0.001, "--servers", 4, "--labs", 4)
    pool.wait_for_step(5)
    assert not any("standing" in line for line in pool.lines)
    driftwell("revoke", "server", pool.servers[3].name, "--pool", pool.dir, "--check-for", "0s")
    wait_until(lambda: pool.lines[-1].get("standing") == "unconfirmed", "a marked line", 60)
    driftwell("recheck", "--pool", pool.dir)
    wait_until(lambda: "standing" not in pool.lines[-1], "a line with no mark")
