"""`verify` passes exactly the true input, and `run` succeeds only if it did all that was asked."""

import itertools
import json

import h5py
import numpy as np

from support.program import driftwell, evolve_digests
from support.runs import Runs
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob, on_spheres, outliers


def verify(record, *flags):
    return driftwell("verify", record, "--threads", 1, "--scratch", record.parent, *flags, check=False)


def test_the_same_integers_on_another_grid_are_another_input(tmp_path):
    rng = np.random.default_rng(1)
    position, velocity = np.round(rng.normal(0, 0.5, (300, 3)) * 1024) / 1024, rng.normal(0, 5, (300, 3)) + [0, 220, 0]

    def satellite(x, time=0.0):
        return write_hdf5(tmp_path / f"{x}-{time}.hdf5", Snapshot.of(position + [x, 0, 0], velocity, 1e-6), time=time)

    driftwell("run", "--ic", satellite(40), "--dir", tmp_path / "run", "--threads", 1, "--softening", 0.05, "--dt", 1e-3,
              "--G", Workload.G, "--external", "logarithmic:speed=220,core=1", "--steps", 5)
    record = tmp_path / "record.json"
    driftwell("record", "--from", tmp_path / "run", "--out", record)
    assert verify(record, "--ic", satellite(40)).returncode == 0
    assert verify(record, "--ic", satellite(48)).returncode == 2
    assert verify(record, "--ic", satellite(40, time=3.0)).returncode == 2


def test_a_record_that_begins_later_is_verified_from_the_input(tmp_path):
    ic, other = (write_hdf5(tmp_path / f"{name}.hdf5", blob(np.random.default_rng(1), 300)) for name in ("ic", "other"))
    with h5py.File(other, "r+") as file:
        file["PartType1/Velocities"][7, 0] += 1e-3
    driftwell("run", "--ic", ic, "--dir", tmp_path / "run", "--threads", 1, *Workload(None).flags(), "--steps", 5)
    record = tmp_path / "record.json"
    driftwell("record", "--from", tmp_path / "run", "--first", 3, "--out", record)
    assert "from step 0 to step 5: all 3 digests" in verify(record, "--ic", ic).stdout
    assert "step 3 differs" in verify(record, "--ic", other).stderr


def test_an_input_that_is_now_refused_for_its_outliers_still_verifies_its_run(tmp_path):
    workload, ic, record = outliers(np.random.default_rng(1), 300), tmp_path / "ic.hdf5", tmp_path / "record.json"
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "raw.hdf5", workload.snapshot), *workload.flags(), "--steps", 0, "--out", ic)
    driftwell("run", "--ic", ic, "--physics-version", 6, "--new-grid", "--dir", tmp_path / "run", "--threads", 1, "--steps", 2)
    driftwell("record", "--from", tmp_path / "run", "--out", record)
    with h5py.File(ic, "r+") as file:
        del file["Driftwell"]  # It is now a plain input, such as the first program with version 6 accepted.
    assert verify(record, "--ic", ic).returncode == 0


def test_an_edited_record_is_not_verified(tmp_path):
    driftwell("run", "--ic", "plummer:n=200", "--dir", tmp_path / "run", "--threads", 1, "--steps", 2)
    text, record = driftwell("record", "--from", tmp_path / "run").stdout, tmp_path / "record.json"
    edits = [lambda it: it.update(n=2000), lambda it: it["stretches"][0].update(time=1.0),
             lambda it: it["units"].update(length_cm=3.085678e24),
             lambda it: it["stretches"][0]["physics"].update(position_origin=[5, 0, 0])]
    for edit, status in (lambda it: None, 0), *((edit, 1) for edit in edits):
        edit(contents := json.loads(text))
        record.write_text(json.dumps(contents))
        assert verify(record).returncode == status


def test_a_branch_onto_another_grid_is_verified_from_the_old_grid(start_pool, tmp_path):
    ic = write_hdf5(tmp_path / "ic.hdf5", blob(np.random.default_rng(1), 300))
    runs = Runs(start_pool("--ic", ic, "--softening", 0.5, "--dt", 1e-4, "--G", Workload.G, "--name", "first", "--steps", 4,
                           "--keep-every", 2, "--stay"))
    runs.wait_for("first")
    runs.export(tmp_path / "2.hdf5", "--step", 2)
    for name, parent, step, flags, starts in [
        ("finer", "first", 0, ["--softening", 0.02, "--dt", 5e-6], [ic]),
        ("again", "finer", 0, ["--external", "nfw:mass=80,scale=16"], [ic]),
        ("kept", "first", 0, ["--dt", 1e-5], [ic]),
        ("creeping", "kept", 0, ["--dt", 1e-6], [ic]),
        ("later", "first", 2, ["--new-grid"], [ic, tmp_path / "2.hdf5"]),
    ]:
        runs.operate("submit", "--branch", step, "--run", parent, "--name", name, "--steps", 4, "--scratch", tmp_path, *flags)
        runs.wait_for(name)
        record = tmp_path / f"{name}.json"
        runs.read("record", "--run", name, "--out", record)
        assert ("digest_on_old_grid" in json.loads(record.read_text())["stretches"][-1]) == (name != "kept")
        runs.export(tmp_path / "own.hdf5", "--run", name, "--step", step)
        for start in *starts, tmp_path / "own.hdf5":
            done = verify(record, "--ic", start)
            assert done.returncode == 0 and "to step 4" in done.stdout, (name, start, done.stderr)


def test_a_pool_tells_of_an_outgrown_grid_and_a_branch_gets_a_new_one(start_pool, tmp_path):
    position = on_spheres(np.random.default_rng(1), np.cbrt(np.random.default_rng(2).random(500)))
    workload = Workload(Snapshot.of(position, 1e5 * position, 0.2), 0.5, 5e-3)
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", workload.snapshot), *workload.flags(), "--name", "first",
                      "--steps", 20, "--keep-every", 20, "--stay")
    runs = Runs(pool)
    runs.wait_for("first")
    pool.wait_for_step(20)
    assert ["--new-grid" in alert for alert in runs.get("first", "status")["alerts"]] == [True]
    runs.export(tmp_path / "20.hdf5", "--step", 20)
    runs.operate("submit", "--branch", 20, "--name", "finer", "--new-grid", "--steps", 23, "--scratch", tmp_path)
    assert runs.wait_for("finer")["digest"] == evolve_digests(tmp_path / "20.hdf5", 3, "--new-grid")[-1]
    assert not any("finer" in alert for alert in runs.get("finer", "status")["alerts"])
    assert pool.stop() == 0 and "grid is too coarse" in pool.log.read_text()


def test_a_run_whose_snapshots_were_skipped_fails_and_says_why(tmp_path):
    folder = tmp_path / "run"
    driftwell("run", "--ic", "plummer:n=300", "--dir", folder, "--threads", 1, "--steps", 0)
    if (folder / "snapshots").exists():
        (folder / "snapshots").rmdir()
    (folder / "snapshots").symlink_to(tmp_path / "unmounted/snapshots")
    done = driftwell("run", "--dir", folder, "--threads", 1, "--steps", 2, "--snapshot-every", 2, check=False)
    assert done.returncode == 1 and "have been skipped" in done.stderr
    assert "have been skipped" in driftwell("status", "--from", folder).stdout
    (tmp_path / "unmounted/snapshots").mkdir(parents=True)
    again = driftwell("run", "--dir", folder, "--threads", 1, "--steps", 2, "--snapshot-every", 2, check=False)
    assert again.returncode == 1 and "have been skipped" in again.stderr
    driftwell("run", "--dir", folder, "--threads", 1, "--steps", 3, "--snapshot-every", 3)


def test_a_run_ends_exactly_at_a_last_step_that_was_accepted(start_pool):
    """The steps are slow, so that the first try names one that is under way."""
    runs = Runs(start_pool("--ic", "plummer:n=20000", "--name", "a", "--substeps", 4, "--threads", 1, "--stay"))
    runs.pool.wait_for_step(1)
    for ahead in itertools.count(1):
        last = runs.get("a", "status")["step"] + ahead
        if runs.operate("resume", "--steps", last, check=False).returncode == 0:
            break
    runs.wait_for("a")
    runs.operate("submit", "--ic", "plummer:n=10", "--name", "b", "--steps", 1)
    runs.wait_for("b")  # It has its turn only when no step of the other is under way.
    assert runs.get("a", "status")["step"] == last
