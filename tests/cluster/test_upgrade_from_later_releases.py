"""Pools that releases 0.1.0 to 0.8.0 wrote go on, replay and verify, and keep their tokens and revocations.

The programs were those of 951aeee, c900636, b5aff96, 03e6405, eb82e7a, 0b7dbf46, a412eb5d and bf47f666.
test_upgrade.py has pools of an earlier 0.1.
Each archive holds the folder of such a pool, with its keys, which guard nothing else. This makes one, and from
0.7.0 on it has a series and snapshots too:

    DRIFTWELL=OLD_PROGRAM PYTHONPATH=tests python3 tests/cluster/test_upgrade_from_later_releases.py 0.3.0
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from support.pool import Pool, ask
from support.program import driftwell, evolve_digests, wait_until
from support.runs import Runs

IC = "plummer:n=24,seed=5"
STORED, LAST = 22, 30
LEFT_OUT = {"etcd", "logs", "servers.json"}


def archive_of(release):
    return Path(__file__).with_name(f"written_by_{release}.tar.xz")


def write_archive(release, folder):
    with Pool(folder / "run", "--ic", IC, "--name", "main", "--steps", STORED, "--keep-every", 10, "--servers", 3,
              "--snapshot-every", 10, "--stay") as pool:
        runs = Runs(pool)
        runs.wait_for("main")
        runs.operate("submit", "--name", "branch", "--run", "main", "--branch", 10, "--softening", 0.3, "--steps", 14)
        runs.wait_for("branch")
        tokens = {name: runs.operate("token", name).stdout.strip() for name in ("ada", "eve")}
        runs.operate("revoke", "token", "eve")
        assert runs.ask("main", "steps/7/pin?seconds=3600", "POST").status == 200
        series = "series/" + json.loads(runs.ask("main", "series?query=sums&every=10&to=20", "POST").body)["id"]
        wait_until(lambda: runs.ask("main", series).status == 200, "the series")
        wait_until(lambda: not runs.get("main", "snapshots")["pending"], "the snapshots")
        files = {"series": series, "rows": runs.get("main", series)["rows"]}
        runs.read("record", "--run", "branch", "--out", folder / "record.json")
        wait_until(lambda: runs.ask("main", "steps/13/replay").status == 410, "the recent steps to go")
        assert pool.stop() == 0
    for log in folder.glob("*.log"):
        log.unlink()
    (folder / "expected.json").write_text(json.dumps({"tokens": tokens, "digests": evolve_digests(IC, LAST), **files}))
    with tarfile.open(archive_of(release), "w:xz") as archive:
        archive.add(folder, ".", filter=lambda file: None if LEFT_OUT.intersection(Path(file.name).parts) else file)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"])
def test_a_stored_pool_goes_on(release, start_pool, tmp_path):
    shutil.unpack_archive(archive_of(release), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    digests = expected["digests"]
    driftwell("verify", tmp_path / "record.json")

    runs = Runs(start_pool("--steps", 16, "--stay"))
    runs.operate("resume", "--run", "main", "--steps", LAST)
    wait_until(lambda: [run["step"] for run in runs.listed().values()] == [LAST, 16], "both runs to go on")
    assert runs.ask("main", "steps/13/replay", "POST").status == 202
    for step in LAST, 0, 7, 10, 20, 13:
        assert runs.export(tmp_path / f"{step}.hdf5", "--run", "main", "--step", step) == digests[step]
    runs.read("record", "--run", "branch", "--out", tmp_path / "later.json")
    driftwell("verify", tmp_path / "later.json")

    def status_for(name):
        return ask(runs.pool.servers[0].url + "/v1/runs", expected["tokens"][name], None, 30).status

    wait_until(lambda: (status_for("ada"), status_for("eve")) == (200, 401), "one token to work, and not the other")
    if "series" in expected:
        wait_until(lambda: runs.ask("main", expected["series"]).status == 200, "the series")
        assert runs.get("main", expected["series"])["rows"] == expected["rows"]
        wait_until(lambda: not runs.get("main", "snapshots")["pending"], "the new snapshot")
        for file in runs.get("main", "snapshots")["files"]:
            (tmp_path / file["name"]).write_bytes(ask(file["url"], runs.pool.token, None, 30).body)
        for step in range(0, LAST + 1, 10):
            assert evolve_digests(tmp_path / f"snapshot_{step:06}.0.hdf5", 0) == [digests[step]]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_archive(sys.argv[1], Path(scratch))
