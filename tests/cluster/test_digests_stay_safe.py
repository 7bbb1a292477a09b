"""The digests of old steps survive damage to running servers' files, and the removal of a server that is down."""

import pytest

from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step

STEPS = 6500  # The pool thins out all commits but the last 4,096.


def file_of(labs, name):
    return next(labs.servers[name].dir.glob("digests/run-*"), None)


def has_all_digests(labs, name):
    data = file.read_bytes() if (file := file_of(labs, name)) else b""
    return len(data) == 24 * (STEPS + 1) and bytes(24) not in data


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=8", "--dt", 2e-6, "--steps", STEPS - 600, "--audit-share", 0)
        wait_for_step(labs, STEPS - 600)
        # A history is thinned every 512 commits, and keeps those of the steps that are still held.
        wait_until(lambda: get_json(labs, "/v1/status")["oldest"] > 3, "the earliest steps to go")
        labs.operate("resume", "--steps", STEPS)
        wait_until(lambda: all(has_all_digests(labs, name) for name in "abc"), "every server to have every digest")
        yield labs


def test_a_lost_file_is_fetched_again(labs):
    file_of(labs, "a").unlink()
    wait_until(lambda: has_all_digests(labs, "a"), "the digests to be fetched again", 60)


def test_a_server_that_is_down_is_not_removed_with_the_last_digests(labs):
    labs.servers.pop("c").kill()
    for name in "ab":
        file_of(labs, name).unlink()
    done = labs.operate("remove", "c", check=False)
    assert done.returncode != 0 and "digests" in done.stderr
