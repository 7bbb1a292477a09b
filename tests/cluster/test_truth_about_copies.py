"""The status and the alerts tell the truth about the copies of snapshots and series, for runs in any state."""

import collections
import json
import os
import shutil
import time

import h5py
import pytest

from support.program import driftwell, wait_until
from support.snapshot_copies import SMALL, holders, stop, write_snapshot
from support.snapshots import read_hdf5
from support.stored_steps import alerts_with, get_json, pool_of, status_of, wait_for_step
from support.upgrades import needs_old_releases, old_pool, upgrade

COUNT = 6000  # Enough for every server to write a file.


def receipt_of(path):
    return path.with_name(f".{path.stem}.receipt")


def lose(paths):
    for path in paths:
        path.unlink()
        receipt_of(path).unlink()


def put_away(labs, how):
    """Does that to the run `a`."""
    if how == "replaced":
        labs.operate("submit", "--ic", "plummer:n=100", "--name", "c", "--steps", 1, "--replace", "--run", "a")
    elif how == "deleted":
        labs.operate("delete", "a")
    if how != "living":
        wait_until(lambda: "a" not in [run["name"] for run in get_json(labs, "/v1/runs")["runs"]], "the run to go")


def is_repaired(labs, name):
    """As an operator judges it, by the status of a server that has started again."""
    if not labs.request_succeeds(name, "/v1/runs?current=1"):
        return False
    status = json.loads(labs.request(name, "/v1/status").body)
    return "short_of_copies" in status and not any(status["short_of_copies"].values())


def replace_disk(labs, name):
    labs.servers[name].kill()
    shutil.rmtree(labs.servers[name].dir)
    labs.servers[name].start()
    wait_until(lambda: is_repaired(labs, name), "the end of repair")


@pytest.mark.parametrize("how", ["living", "replaced", "deleted"])
def test_repair_is_not_called_finished_while_a_file_has_one_copy(how, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        write_snapshot(labs, COUNT)
        put_away(labs, how)
        names = set(holders(labs))
        for name in "cb":
            replace_disk(labs, name)
            assert {name for name, copies in holders(labs).items() if len(copies) > 1} == names


def test_a_series_is_counted_until_its_rows_have_two_copies_again(tmp_path):
    def keepers():
        return [name for name, server in labs.servers.items()
                if any(path.stat().st_size >= size for path in server.dir.glob("series/*.rows"))]

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 4, "--keep-every", 1)
        wait_for_step(labs, 4)
        order = wait_until(lambda: (answer := labs.request("a", "/v1/series?query=sums&from=0&to=4", b"")).status < 300
                           and json.loads(answer.body), "the order")
        wait_until(lambda: get_json(labs, "/v1/series")["series"][0]["stage"] == "whole", f"series {order['id']}")
        size = max(path.stat().st_size for path in tmp_path.glob("*/series/*.rows"))
        keeper = max(keepers())
        labs.servers[keeper].kill()
        wait_until(lambda: status_of(labs)["short_of_copies"].get("series") == 1, "the series to be counted")
        replace_disk(labs, keeper)
        assert len(keepers()) >= 2


@pytest.mark.parametrize("how, count, words", [("replaced", COUNT, "has lost a file"),
                                               ("deleted", SMALL, "has lost all of its files")])
def test_a_loss_that_cannot_be_mended_is_reported_until_the_operator_accepts_it(how, count, words, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        copies = write_snapshot(labs, count)
        put_away(labs, how)
        lose(copies.values())
        (alert,) = wait_until(lambda: alerts_with(labs, words), "the alert")
        assert f"step 0 in {min(copies.values()).parent.name}" in alert
        assert status_of(labs)["short_of_copies"]["unreadable_snapshots"] == 1
        assert b"\ndriftwell_unreadable_snapshots 1\n" in labs.request("a", "/metrics").body
        labs.operate("pardon", "--all")
        wait_until(lambda: not alerts_with(labs, "snapshot"), "the alert to end")


def test_a_snapshot_whose_holders_are_absent_is_reported_until_one_returns(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        absent = {name: labs.servers[name] for name in write_snapshot(labs, SMALL)}
        stop(labs, absent)
        wait_until(lambda: alerts_with(labs, "absent servers may have the rest"), "the alert")
        absent[min(absent)].start()
        labs.servers[min(absent)] = absent[min(absent)]
        wait_until(lambda: not alerts_with(labs, "snapshot"), "the alert to end")


@pytest.mark.parametrize("how", ["living", "deleted"])
def test_a_snapshot_that_was_taken_away_stays_so_on_new_disks(how, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        copies = write_snapshot(labs, SMALL)
        put_away(labs, how)
        for path in copies.values():
            path.unlink()
        bystander = max(set(labs.servers) - set(copies))
        labs.servers[bystander].kill()
        labs.servers[bystander].start()  # So the leader looks at the folders.
        wait_until(lambda: is_repaired(labs, bystander), "a look")
        first, second = copies
        replace_disk(labs, first)
        stop(labs, [second])
        labs.operate("remove", second)
        replace_disk(labs, bystander)
        assert not holders(labs) and not alerts_with(labs, "snapshot")


def test_an_abandoned_writing_of_a_deleted_runs_snapshot_holds_up_no_removal(tmp_path):
    def is_written():
        counts = {len(copies) for copies in holders(labs).values()}
        return counts == {2} and not get_json(labs, "/v1/runs/a/snapshots")["pending"]

    with pool_of(tmp_path, "abcd") as labs:
        write_snapshot(labs, COUNT)
        abandoned = {name: [(path := min(copies.values())).read_bytes(), receipt_of(path).read_bytes()]
                     for name, copies in holders(labs).items()}
        labs.operate("remove", "d")
        stop(labs, ["d"])
        lose(path for copies in holders(labs).values() for path in copies.values())
        wait_until(is_written, "a writing by three servers")
        labs.operate("delete", "a")
        written, folder = holders(labs), next(tmp_path.glob("a/snapshots/run-*")).name
        assert len(written) < len(abandoned)
        for name, (contents, receipt) in abandoned.items():
            path = tmp_path / min(set("abc") - set(written[name])) / "snapshots" / folder / name
            receipt_of(path).write_bytes(receipt)
            path.write_bytes(contents)
        labs.operate("remove", "c")
        for name in "ab":
            ids = read_hdf5(*tmp_path.glob(f"{name}/snapshots/*/snapshot_*.hdf5")).id
            assert len(ids) == len(set(ids)) == COUNT


def test_a_run_ends_without_the_parts_of_an_interrupted_writing(tmp_path):
    def run(folder, *flags):
        driftwell("run", "--dir", tmp_path / folder, "--threads", 1, "--balance", "fixed", *flags)

    run("run", "--ic", f"plummer:n={COUNT}", "--steps", 1, "--snapshot-every", 8, "--servers", 6)
    shutil.copytree(tmp_path / "run", tmp_path / "saved", symlinks=True)
    run("run", "--steps", 8)  # In the first steps after a start, as few as two servers may have slices.
    (tmp_path / "run").rename(tmp_path / "ahead")
    (tmp_path / "saved").rename(tmp_path / "run")
    folder = next((tmp_path / "run/snapshots").glob("run-*"))
    part = max((tmp_path / "ahead/snapshots" / folder.name).glob("snapshot_000008.[2-9].hdf5"))
    for path in part, receipt_of(part):
        shutil.copy(path, folder)
    run("run", "--steps", 8, "--servers", 2)
    rows = collections.Counter()
    for path in folder.glob("snapshot_*.hdf5"):
        with h5py.File(path) as file:
            rows[path.name.partition(".")[0]] += len(file["PartType1/ParticleIDs"])
    assert rows == {"snapshot_000000": COUNT, "snapshot_000008": COUNT}


def test_only_old_drafts_are_cleared_away(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        file = min(write_snapshot(labs, SMALL).values())
        old, new = (file.with_name(f".{file.name}.1-{number}.partial") for number in (1, 2))
        for draft in new, old:
            draft.touch()
        os.utime(old, (time.time() - 3600,) * 2)
        wait_until(lambda: not old.exists(), "the old draft to go")
        assert new.exists()


def test_a_server_that_cannot_open_its_copy_passes_on_the_other(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        (name, path), _ = write_snapshot(labs, SMALL).items()
        contents = path.read_bytes()
        labs.servers[name].kill()
        # Root may read any file, unless it gives that right up.
        prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
        labs.launch(name, [*prefix, *labs.servers[name].command], name)
        wait_until(lambda: labs.request_succeeds(name, f"/v1/runs/a/snapshots/{path.name}"), "its return")
        path.chmod(0)
        answer = wait_until(lambda: (answer := labs.request(name, f"/v1/runs/a/snapshots/{path.name}")).status == 200
                            and answer, "the file", 30)
        assert answer.body == contents


@needs_old_releases
def test_a_mark_that_an_old_release_wrote_ends_with_the_doubt(tmp_path, monkeypatch):
    def is_marked(path):
        with h5py.File(path) as file:
            return "Doubt" in file["Driftwell"].attrs

    with old_pool("0.7", tmp_path, "abcd", monkeypatch) as labs:
        labs.operate("submit", "--ic", "plummer:n=2", "--name", "a", "--steps", 1, "--snapshot-every", 2)
        wait_for_step(labs, 1)
        labs.operate("revoke", "server", "d")
        stop(labs, ["d"])
        labs.operate("resume", "--steps", 2)
        wait_until(lambda: len(holders(labs)["snapshot_000002.0.hdf5"]) == 2, "the snapshot")
        assert is_marked(min(holders(labs)["snapshot_000002.0.hdf5"].values()))
        upgrade(labs, monkeypatch)
        labs.operate("recheck")
        for name in labs.servers:  # One of them has no copy.
            def download():
                answer = labs.request(name, "/v1/runs/a/snapshots/snapshot_000002.0.hdf5")
                return answer.status == 200 and "Driftwell-Doubt" not in answer.headers and answer.body
            (tmp_path / "got.hdf5").write_bytes(wait_until(download, "a sound step's file"))
            assert not is_marked(tmp_path / "got.hdf5")


def test_the_snapshots_of_hundreds_of_runs_are_handed_over_within_the_time_of_a_departure(tmp_path):
    def copies(names):
        return collections.Counter(path.parent.name for name in names
                                   for path in tmp_path.glob(f"{name}/snapshots/*/snapshot_*.hdf5"))

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=2", "--dt", 0.0002, "--steps", 0, "--vary", "seed=1..400",
                     "--snapshot-every", 1)
        wait_until(lambda: copies("abc").total() == 800, "two copies of each", 600)
        leaver = max("abc", key=lambda name: len(copies(name)))
        driftwell("leave", "--dir", tmp_path / leaver)
        assert copies(set("abc") - {leaver}).total() == 800
