"""The number of kept steps follows from the disks."""

import json

from support.program import driftwell


def test_every_kept_step_stays_while_the_disks_have_room(tmp_path):
    steps, folder = 1100, tmp_path / "run"
    driftwell("run", "--dir", folder, "--ic", "plummer:n=100,seed=1", "--steps", steps, "--keep-every", 1, "--threads", 1)
    assert json.loads(driftwell("runs", "--from", folder, "--json").stdout)["runs"][0]["kept_steps"] == steps + 1
