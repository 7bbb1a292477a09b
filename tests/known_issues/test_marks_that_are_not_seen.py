"""Two ways to the particles of a step that is not sound do not show its mark."""

import io
import warnings

import h5py
import numpy as np
import pytest

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step


@pytest.fixture(scope="module")
def revoked(tmp_path_factory):
    with pool_of(tmp_path_factory.mktemp("marks"), "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=2000", "--steps", 1, "--snapshot-every", 1)
        wait_for_step(labs, 1)
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        labs.operate("revoke", "lab", "d")
        labs.servers.pop("d").kill()
        assert get_json(labs, "/v1/steps/1")["standing"] == "unconfirmed"
        yield labs


def test_a_snapshot_in_a_servers_folder_has_the_present_mark(revoked):
    path = next(revoked.folder.glob("[abc]/**/snapshot_000001*.hdf5"))
    with h5py.File(path, "r") as file:
        attributes = dict(file["Driftwell"].attrs)
    with known_issue("marks-that-are-not-seen"):
        assert "Doubt" in attributes


def test_numpy_shows_the_mark_of_a_npy_file(revoked):
    answer = wait_until(lambda: (got := revoked.request("a", "/v1/steps/1/particles?format=npy")).status == 200 and got,
                        "the particles")
    assert b"unconfirmed" in answer.body[:1000]
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        particles = np.load(io.BytesIO(answer.body))
    with known_issue("marks-that-are-not-seen"):
        assert said or "unconfirmed" in f"{particles.dtype!r} {particles.dtype.metadata}"
