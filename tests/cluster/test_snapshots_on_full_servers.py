"""Snapshots are written and copied for as long as any server can take them, and the pool says when none can."""

import shutil

from support.consortium import Consortium
from support.program import wait_until
from support.snapshot_copies import holders, write_snapshot
from support.stored_steps import pool_of, status_of


def refuse_files(labs, names):
    """As on a full disk, these servers can list their snapshots but write none."""
    for name in names:
        folder = labs.servers[name].dir / "snapshots"
        shutil.rmtree(folder, ignore_errors=True)
        folder.symlink_to(labs.folder / "unmounted")


def lacks_copies(labs):
    return any("no copy in another lab" in alert for alert in status_of(labs)["alerts"])


def test_two_servers_write_the_files_of_three_others(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        refuse_files(labs, "abc")
        write_snapshot(labs, 2000)
        assert len(holders(labs)) == 5 and not status_of(labs)["alerts"]


def test_a_file_that_no_other_lab_takes_is_copied_within_its_own_until_one_does(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        roomy, full = (labs.invite(lab, "--servers", 5) for lab in ("roomy", "full"))
        for name in "abcdef":
            labs.start(name, roomy if name in "ab" else full, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcdef")
        refuse_files(labs, "cdef")
        assert set(write_snapshot(labs, 2000)) == {"a", "b"}
        wait_until(lambda: lacks_copies(labs), "the alert")

        labs.start("g", full)
        wait_until(lambda: all("g" in copies for copies in holders(labs).values()), "copies on the new server")
        wait_until(lambda: not lacks_copies(labs), "the end of the alert")
