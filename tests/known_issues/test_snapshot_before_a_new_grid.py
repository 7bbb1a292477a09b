"""A snapshot that a branch on a new grid lists should be written again, even if its writer began there and is deleted."""

from support.pool import Pool
from support.program import wait_until
from support.runs import Runs


def test_it_is_written_again(tmp_path):
    def is_listed():
        return any(file["name"].startswith("snapshot_000010") for file in runs.get("c", "snapshots")["files"])

    with Pool(tmp_path / "run", "--ic", "plummer:n=100", "--name", "a", "--steps", 10, "--snapshot-every", 5, "--stay") as pool:
        runs = Runs(pool)
        runs.wait_for("a")
        runs.operate("submit", "--branch", 10, "--name", "b", "--steps", 11, "--softening", 0.02)
        runs.wait_for("b")
        runs.operate("submit", "--branch", 10, "--run", "b", "--name", "c", "--steps", 12, "--snapshot-every", 4,
                     "--new-grid", "--accuracy", 1e-4)
        runs.wait_for("c")
        wait_until(is_listed, "the snapshot", 30)
        runs.operate("delete", "b")
        for file in pool.dir.rglob("snapshot_000010.*.hdf5"):
            file.write_bytes(file.read_bytes()[:1000])
        wait_until(is_listed, "the snapshot to be written again", 25)
