"""A scheduled snapshot can be fetched through any server, with its present mark, whatever one server's folder does."""

import json
import os

import h5py
import pytest

import driftwell as package
from support.file_faults import with_file_faults
from support.program import BINARY, driftwell, evolve_digests, wait_until
from support.stored_steps import get_json, pool_of, wait_for_step

IC = "plummer:n=2000,seed=7"


def write_snapshots(labs):
    """Returns the listed files of step 2."""
    labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 2, "--snapshot-every", 2)
    wait_for_step(labs, 2)
    wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
    return files_of_step_2(labs)


def files_of_step_2(labs):
    return wait_until(lambda: [file for file in get_json(labs, "/v1/snapshots")["files"] if "000002" in file["name"]],
                      "the files")


def connect(labs):
    return package.connect(labs.servers["a"].url, token=(labs.pool / "token").read_text().strip(), run="main")


def mark_in(path):
    with h5py.File(path) as snapshot:
        return snapshot["Driftwell"].attrs.get("Doubt", b"").decode().partition(":")[0]


def test_any_server_passes_on_a_file_that_it_does_not_have(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        files = write_snapshots(labs)
        stored = {file["name"]: next(tmp_path.glob(f"*/snapshots/*/{file['name']}")).read_bytes() for file in files}
        for name in labs.servers:
            assert {each: labs.request(name, f"/v1/snapshots/{each}").body for each in stored} == stored
        assert labs.request("a", "/v1/snapshots/snapshot_000002.99.hdf5").status == 404

        # Nothing listens on this port, as if a firewall refused the connection.
        closed = [{**file, "url": f"http://{labs.host('b')}:1/{file['url'].split('/', 3)[3]}"} for file in files]
        assert {path.name: path.read_bytes() for path in connect(labs).download(closed, tmp_path / "got")} == stored


def test_a_file_whose_holders_are_away_is_not_said_to_be_gone(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        name = write_snapshots(labs)[0]["name"]
        for copy in tmp_path.glob(f"*/snapshots/*/{name}"):
            labs.servers.pop(copy.parents[2].name).kill()
        for server in labs.servers:
            wait_until(lambda: labs.request_succeeds(server, "/v1/runs?current=1"), "a leader")
            assert labs.request(server, f"/v1/snapshots/{name}").status == 503


def test_a_doubt_that_is_settled_leaves_the_snapshots_that_were_written_meanwhile(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 1, "--snapshot-every", 2)
        wait_for_step(labs, 1)
        labs.operate("revoke", "lab", "d")
        labs.servers.pop("d").kill()
        labs.operate("resume", "--steps", 2)
        digest = wait_for_step(labs, 2)["digest"]
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        paths = sorted(tmp_path / file["name"] for file in files_of_step_2(labs))
        assert {mark_in(path) for path in tmp_path.glob("*/snapshots/*/snapshot_000002.*.hdf5")} == {"unconfirmed"}
        labs.operate("recheck")
        for name in labs.servers:
            wait_until(lambda: labs.request_succeeds(name, "/v1/runs?current=1"), "the verdict")
            for path in paths:
                path.write_bytes(labs.request(name, f"/v1/snapshots/{path.name}").body)
                assert mark_in(path) == ""
        assert evolve_digests(paths[0], 0) == [digest]


def test_a_later_doubt_goes_into_a_downloaded_snapshot_and_all_that_follows_from_it(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        write_snapshots(labs)
        labs.operate("revoke", "lab", "d")
        labs.servers.pop("d").kill()
        with pytest.warns(package.DoubtWarning):
            paths = sorted(connect(labs).download(files_of_step_2(labs), tmp_path / "got"))
        assert {mark_in(path) for path in paths} == {"unconfirmed"}

        driftwell("evolve", "--ic", paths[0], "--steps", 1, "--out", tmp_path / "evolved.hdf5")
        assert mark_in(tmp_path / "evolved.hdf5") == "unconfirmed"

        labs.operate("submit", "--ic", paths[0], "--name", "next", "--steps", 1)
        wait_for_step(labs, 1, "next")
        labs.operate("submit", "--run", "next", "--branch", 1, "--name", "branch", "--steps", 2)
        wait_for_step(labs, 2, "branch")
        for run, step in ("next", 0), ("next", 1), ("branch", 2):
            where = "--from", labs.pool, "--run", run
            driftwell("export", *where, "--step", step, "--out", tmp_path / "out.hdf5")
            assert mark_in(tmp_path / "out.hdf5") == "unconfirmed"
            assert "began from a file" in json.loads(driftwell("record", *where).stdout)["unconfirmed"]["why"]
        assert labs.operate("recheck", "--run", "next", check=False).returncode == 1


def test_a_hung_folder_holds_up_neither_answers_nor_the_snapshot(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        folder = tmp_path / "mount"
        labs.launch("d", [BINARY, "server", *labs.flags("d", labs.invite("d")), "--snapshot-dir", folder],
                    env={**os.environ, **with_file_faults(tmp_path, HUNG_FOLDER=folder)})
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", IC, "--steps", 0, "--snapshot-every", 2)
        wait_until(lambda: list(folder.glob("run-*/.*")), "the write that hangs")
        assert labs.request("d", "/v1/steps/0/particles?format=hdf5").status == 200
        wait_until(lambda: get_json(labs, "/v1/snapshots")["files"], "another server to write the file", 90)
