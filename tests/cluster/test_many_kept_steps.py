"""The number of kept steps follows from the disks."""

import json
import re

from support.program import driftwell
from support.stored_steps import pool_of


def test_every_kept_step_stays_while_the_disks_have_room(tmp_path):
    steps, folder = 1100, tmp_path / "run"
    driftwell("run", "--dir", folder, "--ic", "plummer:n=100,seed=1", "--steps", steps, "--keep-every", 1, "--threads", 1)
    assert json.loads(driftwell("runs", "--from", folder, "--json").stdout)["runs"][0]["kept_steps"] == steps + 1


def test_a_track_goes_through_any_number_of_kept_steps(start_pool):
    pool = start_pool("--ic", "plummer:n=100,seed=1", "--steps", 300, "--keep-every", 1, "--stay")
    pool.wait_for_step(300)
    track = json.loads(pool.request("/v1/tracks?ids=3,4").body)
    assert track["steps"] == list(range(301))
    some = [0, 44, 45, 172, 173, 300]
    short = json.loads(pool.request(f"/v1/tracks?ids=3,4&steps={','.join(map(str, some))}").body)
    assert [track["coordinates"][step] for step in some] == short["coordinates"]


def test_over_ten_thousand_steps_can_be_kept(tmp_path):
    """A step of this run takes a few kilobytes."""
    with pool_of(tmp_path, "abc", "--disk", "2GB") as labs:
        submitted = labs.operate("submit", "--ic", "plummer:n=100", "--steps", 0, "--keep-every", 1)
        assert int(re.search(r"room for (\d+) kept steps", submitted.stderr)[1]) > 10_000
