"""A scheduled snapshot that has lost a file is not taken for whole, and is written again."""

import contextlib
import os
import re
import shutil

import h5py
import pytest

from support.pool import Pool, ask
from support.program import BINARY, driftwell, evolve_digests, wait_until
from support.runs import Runs
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

IC = "plummer:n=2000,seed=7"


def whole_steps(listing):
    return {int(file["name"][9:15]) for file in listing["files"]}


def digest_of_files(files, step, folder):
    """It fails if two different files have one name, as those of two writings would."""
    folder.mkdir()
    for file in files:
        assert not (folder / file.name).exists() or (folder / file.name).read_bytes() == file.read_bytes()
        shutil.copy(file, folder)
    return evolve_digests(folder / f"snapshot_{step:06}.0.hdf5", 0)[0]


def flip_a_bit(path):
    """In a coordinate. Returns the file's new bytes."""
    with h5py.File(path) as file:
        data = file["PartType1/Coordinates"].id
        place = (data.get_offset() or data.get_chunk_info(0).byte_offset) + 6
    before, rotten = path.stat(), bytearray(path.read_bytes())
    rotten[place] ^= 1
    path.write_bytes(rotten)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))  # Rot leaves no trace in the file's times.
    return rotten


def without_checksum(receipt):
    """A receipt as older versions wrote it, which ends before field 8."""
    def number_at(at):
        end = next(i for i in range(at, len(receipt)) if receipt[i] < 128) + 1
        return sum((byte & 127) << 7 * i for i, byte in enumerate(receipt[at:end])), end

    at = 0
    while receipt[at] >> 3 < 8:
        kind = receipt[at] & 7
        value, end = (0, at + 9) if kind == 1 else number_at(at + 1)
        at = end + (value if kind == 2 else 0)
    return receipt[:at]


@pytest.mark.parametrize("receipts", ["new", "without checksums", "none"])
def test_a_damaged_file_is_not_served_and_is_written_again(receipts, start_pool, reference, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 4, "--snapshot-every", 2, "--stay"))
    wait_until(lambda: whole_steps(listing := runs.get("a", "snapshots")) == {0, 2, 4} and not listing["pending"],
               "the snapshots")
    for receipt in list(runs.pool.dir.glob("snapshots/run-*/.*.receipt")):
        if receipts == "none":  # The first version wrote none.
            receipt.unlink()
        elif receipts == "without checksums":
            (tmp_path / "receipt").write_bytes(without_checksum(receipt.read_bytes()))
            (tmp_path / "receipt").replace(receipt)
    flipped, cut = (next(runs.pool.dir.glob(f"snapshots/run-*/snapshot_{step:06}.0.hdf5")) for step in (2, 4))
    rotten = flip_a_bit(flipped)
    half = cut.read_bytes()[:cut.stat().st_size // 2]
    os.truncate(cut, len(half))

    assert (cut.name, len(half)) not in [(file["name"], file["bytes"]) for file in runs.get("a", "snapshots")["files"]]
    for server in runs.pool.servers:
        for path, damaged in (flipped, rotten), (cut, half):
            answer = runs.pool.request(f"/v1/snapshots/{path.name}", server)
            assert answer.status == 503 or answer.body != damaged

    def are_whole_and_served():
        listing = runs.get("a", "snapshots")
        answers = (ask(file["url"], runs.pool.token, None, 60) for file in listing["files"])
        return whole_steps(listing) == {0, 2, 4} and all(answer.status == 200 for answer in answers)

    wait_until(are_whole_and_served, "the snapshots to be written again")
    for step in 2, 4:
        files = flipped.parent.glob(f"snapshot_{step:06}.*.hdf5")
        assert digest_of_files(files, step, tmp_path / str(step)) == reference(IC, 4)[step]


def test_snapshots_are_whole_again_after_a_server_is_removed(reference, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 20, "--snapshot-every", 10)
        wait_for_step(labs, 20)
        wait_until(lambda: whole_steps(get_json(labs, "/v1/snapshots")) == {0, 10, 20}, "the snapshots")
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "their copies")
        assert (lost := list(labs.servers["d"].dir.glob("snapshots/*/*.hdf5")))
        labs.servers.pop("d").kill()
        for copy in [copy for file in lost for copy in tmp_path.glob(f"[abc]/snapshots/*/*{file.stem}.*")]:
            copy.unlink()
        labs.operate("remove", "d")

        def are_whole():
            listing = get_json(labs, "/v1/snapshots")
            is_tidy = False
            with contextlib.suppress(FileNotFoundError):
                stored = {file.read_bytes() for file in tmp_path.glob("[abc]/snapshots/*/snapshot_*.hdf5")}
                is_tidy = len(listing["files"]) == len(stored)
            return whole_steps(listing) == {0, 10, 20} and is_tidy and not status_of(labs)["alerts"] and listing

        for file in wait_until(are_whole, "the snapshots to be written again")["files"]:
            assert ask(file["url"], labs.token, None, 60).status == 200
        for step in 0, 10, 20:
            files = tmp_path.glob(f"[abc]/snapshots/*/snapshot_{step:06}.*.hdf5")
            assert digest_of_files(files, step, tmp_path / str(step)) == reference(IC, 20)[step]


@pytest.mark.parametrize("command", ["leave", "remove"])
def test_servers_hand_their_files_over_before_they_go(command, reference, tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 20, "--snapshot-every", 10)
        wait_for_step(labs, 20)
        wait_until(lambda: whole_steps(listing := get_json(labs, "/v1/snapshots")) == {0, 10, 20} and not listing["pending"],
                   "the snapshots")

        def files_of(*names):
            return [file for name in names for file in tmp_path.glob(f"{name}/snapshots/*/snapshot_*.hdf5")]

        def send_away(name):
            labs.operate(command, name)
            labs.servers.pop(name).kill()
            assert {file.name: file.read_bytes() for file in files_of(*labs.servers)} == written

        written = {file.name: file.read_bytes() for file in files_of(*labs.servers)}
        send_away(status_of(labs)["leader"])
        send_away(max(labs.servers, key=lambda name: len(files_of(name))))  # Its heir.
        listing = wait_until(lambda: whole_steps(listed := get_json(labs, "/v1/snapshots")) == {0, 10, 20} and listed,
                             "the listing")
        assert all(ask(file["url"], labs.token, None, 60).body == written[file["name"]] for file in listing["files"])
        last = [file for file in files_of(*labs.servers) if file.name.startswith("snapshot_000020")]
        assert digest_of_files(last, 20, tmp_path / "20") == reference(IC, 20)[20]
        assert not any(re.search("wrote the snapshot .* again", labs.log(name).read_text()) for name in labs.servers)


def test_a_snapshot_of_which_nothing_is_left_is_written_again_unless_it_was_taken_away(start_pool, reference, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 4, "--snapshot-every", 2, "--stay"))
    wait_until(lambda: whole_steps(listing := runs.get("a", "snapshots")) == {0, 2, 4} and not listing["pending"],
               "the snapshots")
    (folder,) = runs.pool.dir.glob("snapshots/run-*")
    # Step 0 would be mended first. Its receipts stay, whereas those of step 2 go with their files, as on a lost disk.
    for file in [*folder.glob("snapshot_000000.*"), *folder.glob("*snapshot_000002.*")]:
        file.unlink()
    wait_until(lambda: whole_steps(runs.get("a", "snapshots")) == {2, 4}, "the snapshot to be written again")
    assert digest_of_files(folder.glob("snapshot_000002.*.hdf5"), 2, tmp_path / "2") == reference(IC, 4)[2]
    wait_until(lambda: not runs.get("a", "status")["alerts"], "the alert to end")
    assert runs.get("a", "snapshots")["missing_steps"] == [0]


@pytest.mark.parametrize("loss", ["damage", "empty disk"])
def test_a_server_that_is_down_excuses_no_file_that_it_never_had(loss, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.servers.pop("d").kill()
        labs.operate("submit", "--ic", IC, "--steps", 0, "--snapshot-every", 10)
        wait_for_step(labs, 0)
        wait_until(lambda: whole_steps(listing := get_json(labs, "/v1/snapshots")) and not listing["pending"], "the snapshot")
        for lost in list(tmp_path.glob("*/snapshots/*/snapshot_000000.0.hdf5")):
            lost.write_bytes(b"torn") if loss == "damage" else shutil.rmtree(lost.parent)
        wait_until(lambda: whole_steps(get_json(labs, "/v1/snapshots")), "the snapshot to be written again")


def test_a_new_period_applies_from_then_on_and_old_snapshots_are_still_mended(tmp_path):
    driftwell("run", "--dir", tmp_path / "run", "--ic", IC, "--name", "a", "--steps", 5, "--snapshot-every", 5, "--threads", 1)
    next(tmp_path.glob("run/snapshots/*/snapshot_000005.0.hdf5")).write_bytes(b"torn")
    with Pool(tmp_path / "run", "--steps", 8, "--snapshot-every", 2, "--stay") as pool:
        runs = Runs(pool)
        wait_until(lambda: whole_steps(runs.get("a", "snapshots")) >= {0, 5, 6, 8}, "the snapshots")
        listing = runs.get("a", "snapshots")
        assert (whole_steps(listing), listing["missing_steps"]) == ({0, 5, 6, 8}, [])


def test_the_url_of_a_file_never_gives_that_of_another_writing(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 0, "--snapshot-every", 2, "--stay"))
    url = wait_until(lambda: runs.get("a", "snapshots")["files"], "the snapshot")[0]["url"]
    start, layout, name = url.rsplit("/", 2)
    assert ask(url, runs.pool.token, None, 60).status == 200
    assert ask(f"{start}/{int(layout, 16) ^ 1:016x}/{name}", runs.pool.token, None, 60).status == 410


def test_a_file_of_an_older_version_with_a_damaged_header_is_not_served(tmp_path):
    driftwell("run", "--dir", tmp_path / "run", "--ic", IC, "--name", "a", "--steps", 0, "--snapshot-every", 2, "--threads", 1)
    for receipt in tmp_path.glob("run/snapshots/*/.*.receipt"):
        receipt.write_bytes(without_checksum(receipt.read_bytes()))
    path = next(tmp_path.glob("run/snapshots/*/snapshot_000000.0.hdf5"))
    with h5py.File(path, "r+") as file:
        file["Header"].attrs.modify("Time", 1.0)
    damaged = path.read_bytes()

    def is_served_mended():
        answer = pool.request(f"/v1/snapshots/{path.name}")
        return answer.status == 200 and answer.body != damaged

    with Pool(tmp_path / "run", "--steps", 0, "--stay") as pool:
        Runs(pool)
        wait_until(is_served_mended, "the snapshot to be written again")


def test_an_old_header_is_checked_when_no_other_file_can_be_compared_with_it(tmp_path):
    """The other files are out of reach, as when their servers are down. The last step's file is sound."""
    damages = [("Header", "Time", 1.0), ("Header", "UnitLength_in_cm", 3.0), ("Driftwell", "G", 2.0), ("Driftwell", "Step", 9)]
    last = len(damages)
    driftwell("run", "--dir", tmp_path / "run", "--ic", IC, "--name", "a", "--steps", last, "--snapshot-every", 1,
              "--threads", 1)
    for receipt in list(tmp_path.glob("run/snapshots/*/.*.receipt")):
        receipt.write_bytes(without_checksum(receipt.read_bytes()))
    for other in list(tmp_path.glob("run/snapshots/*/*snapshot_00000[0-3].[1-9].*")):
        other.unlink()
    paths = sorted(tmp_path.glob("run/snapshots/*/snapshot_*.0.hdf5"))
    assert len(paths) == last + 1
    for path, (group, name, value) in zip(paths, damages):
        with h5py.File(path, "r+") as file:
            file[group].attrs.modify(name, value)
    before = [path.read_bytes() for path in paths]

    with Pool(tmp_path / "run", "--steps", last, "--stay") as pool:
        Runs(pool)
        for path, damaged in zip(paths[:last], before):
            assert pool.request(f"/v1/snapshots/{path.name}").body != damaged
        wait_until(lambda: pool.request(f"/v1/snapshots/{paths[last].name}").body == before[last], "the sound file")


def test_a_write_protected_snapshot_is_served(tmp_path):
    program = tmp_path / "program"  # Root may write to any file, unless it gives that right up.
    prefix = "setpriv --bounding-set=-dac_override" if os.geteuid() == 0 else ""
    program.write_text(f'#!/bin/sh\nexec {prefix} {BINARY} "$@"\n')
    program.chmod(0o755)
    with Pool(tmp_path / "run", "--ic", IC, "--name", "a", "--steps", 0, "--snapshot-every", 2, "--stay", binary=program) as pool:
        runs = Runs(pool)
        url = wait_until(lambda: runs.get("a", "snapshots")["files"], "the snapshot")[0]["url"]
        for path in pool.dir.glob("snapshots/*/snapshot_*.hdf5"):
            path.chmod(0o444)
        assert ask(url, pool.token, None, 60).status == 200


def test_a_branch_misses_its_own_snapshots_though_its_parents_period_has_changed(tmp_path):
    driftwell("run", "--dir", tmp_path / "run", "--ic", IC, "--name", "a", "--steps", 8, "--keep-every", 2,
              "--snapshot-every", 4, "--threads", 1)
    with Pool(tmp_path / "run", "--steps", 8, "--snapshot-every", 2, "--stay") as pool:
        runs = Runs(pool)
        runs.operate("submit", "--branch", 2, "--name", "b", "--steps", 6)
        folder = pool.dir / "snapshots" / f"run-{runs.wait_for('b')['id']}"
        wait_until(lambda: 6 in whole_steps(runs.get("b", "snapshots")), "the snapshots")
        for file in folder.glob("snapshot_000004.*"):
            file.unlink()
        assert 4 in runs.get("b", "snapshots")["missing_steps"]
