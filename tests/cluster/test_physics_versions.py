"""Runs, records and exports of an older physics version keep their bits under this program.

physics_version_4.tar.xz holds what the last program whose newest physics version was 4 (commit 488c0e0) wrote:

    driftwell run --dir run --ic plummer:n=1200,seed=5 --name old --keep-every 10 --steps 12 --stay
    driftwell record --from run --every 1 --out record.json
    driftwell export --from run --step 10 --out step10.hdf5
    driftwell evolve --ic plummer:n=1200,seed=5 --steps 40 --json      (digests.txt has its digests)
"""

import shutil
from pathlib import Path

import h5py
import pytest

from support.program import driftwell, evolve_digests, wait_until
from support.runs import Runs

IC = "plummer:n=1200,seed=5"


@pytest.fixture
def old_digests(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("physics_version_4.tar.xz"), tmp_path)
    return (tmp_path / "digests.txt").read_text().split()


def test_a_new_run_gets_the_newest_version_unless_it_asks_for_another(old_digests):
    assert evolve_digests(IC, 40, "--physics-version", 4) == old_digests
    of_version = {version: evolve_digests(IC, 10, "--dt", 0.003, "--physics-version", version)
                  for version in (4, 5, 8, 9, 10, 12, 13)}
    assert evolve_digests(IC, 10, "--dt", 0.003) == of_version[13] != of_version[12]
    assert of_version[12] == of_version[10] != of_version[9] != of_version[8] == of_version[5] != of_version[4]
    refused = driftwell("evolve", "--ic", IC, "--steps", 1, "--out", "/dev/null", "--physics-version", 3, check=False)
    assert refused.returncode == 2 and "--physics-version" in refused.stderr


def test_an_old_export_continues_with_the_same_bits(old_digests, tmp_path):
    export = tmp_path / "step10.hdf5"
    assert evolve_digests(export, 30) == old_digests[10:]
    assert evolve_digests(export, 10, "--backward") == old_digests[10::-1]
    driftwell("evolve", "--ic", export, "--steps", 5, "--out", tmp_path / "step15.hdf5")
    assert evolve_digests(tmp_path / "step15.hdf5", 25) == old_digests[15:]

    moved_on = evolve_digests(export, 1, "--physics-version", 5)
    assert moved_on[0] == old_digests[10] and moved_on[1] != old_digests[11]


@pytest.mark.parametrize("version", [3, 99])
def test_an_export_of_a_version_that_the_program_lacks_needs_a_choice(version, old_digests, tmp_path):
    export = tmp_path / "step10.hdf5"
    with h5py.File(export, "r+") as file:
        file["Driftwell"].attrs.modify("PhysicsVersion", version)
    refused = driftwell("evolve", "--ic", export, "--steps", 1, "--out", "/dev/null", check=False)
    assert refused.returncode == 2 and f"physics version {version}" in refused.stderr
    assert evolve_digests(export, 2, "--physics-version", 4) == old_digests[10:13]


def test_an_old_record_is_verified(old_digests, tmp_path):
    assert "all 13 digests agree" in driftwell("verify", tmp_path / "record.json").stdout
    backward = driftwell("verify", tmp_path / "record.json", "--ic", tmp_path / "step10.hdf5", "--to", 0)
    assert "all 11 digests agree" in backward.stdout


def test_an_old_run_is_resumed_audited_replayed_and_branched(old_digests, start_pool, tmp_path):
    driftwell("found", "--pool", tmp_path / "keys", "--seed", "unused=127.0.0.1")  # The archive holds no secrets.
    for name in "keys", "token":
        (tmp_path / "keys" / name).rename(tmp_path / "run" / name)
    pool = start_pool("--steps", 30, "--stay")
    pool.wait_for_step(30)
    assert pool.digests == old_digests[12:31]

    runs = Runs(pool)
    runs.operate("submit", "--branch", 10, "--run", "old", "--name", "branch", "--steps", 40)
    assert runs.wait_for("branch")["digest"] == old_digests[40]
    runs.operate("submit", "--branch", 10, "--run", "old", "--name", "newer", "--steps", 15, "--physics-version", 5)
    assert runs.wait_for("newer")["digest"] == evolve_digests(tmp_path / "step10.hdf5", 5, "--physics-version", 5)[-1]
    assert {name: run["physics_version"] for name, run in runs.listed().items()} == {"old": 4, "branch": 4, "newer": 5}
    runs.read("record", "--run", "newer", "--every", 1, "--out", tmp_path / "both.json")
    assert "all 16 digests agree" in driftwell("verify", tmp_path / "both.json").stdout
    assert pool.status()["alerts"] == []  # Audits with the wrong version would have raised one.

    assert pool.stop() == 0  # Resuming a folder ends the 45 s for which the recent steps stay.
    runs = Runs(start_pool("--run", "newer", "--steps", 15, "--stay"))
    for step in 3, 18:
        assert runs.ask("old", f"steps/{step}/replay", "POST").status == 202
        wait_until(lambda: runs.get("old", f"steps/{step}/replay")["stage"] == "ready", f"the replay of step {step}")
        assert runs.export(tmp_path / f"{step}.hdf5", "--run", "old", "--step", step) == old_digests[step]
