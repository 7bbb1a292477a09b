"""Every file of a step in doubt should say so, but the one in a server's folder is as it was written."""

import h5py

from support.known_issue import known_issue
from support.program import wait_until
from support.snapshot_copies import holders
from support.stored_steps import get_json, pool_of, wait_for_step


def is_marked(path):
    with h5py.File(path) as file:
        return "Doubt" in file["Driftwell"].attrs


def test_a_later_doubt_reaches_the_file_in_a_servers_folder(tmp_path):
    name = "snapshot_000002.0.hdf5"
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=2000", "--steps", 2, "--snapshot-every", 2)
        wait_for_step(labs, 2)
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        labs.operate("revoke", "lab", "d")
        labs.servers.pop("d").kill()

        def download_has_the_mark():
            answer = labs.request("a", f"/v1/snapshots/{name}")
            (tmp_path / name).write_bytes(answer.body)
            return answer.status == 200 and is_marked(tmp_path / name)
        wait_until(download_has_the_mark, "a marked download")
        marks = [is_marked(path) for path in holders(labs)[name].values()]
        assert marks
        with known_issue("copied-file-keeps-its-mark"):
            assert all(marks)
