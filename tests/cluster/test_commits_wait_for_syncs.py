"""No step is shown before its slices and its commit are synced. A power cut seldom shows a missing sync, since the sync
of any other file tends to save the same blocks."""

import time

import pytest

from faults.promises import STEPS_IN_FLIGHT
from support.file_faults import with_file_faults

IC = "plummer:n=1000"


@pytest.mark.parametrize("files", ["slices.*", "witness.*"])
def test_the_run_stands_still_while_two_of_three_servers_cannot_sync(start_pool, reference, tmp_path, files):
    hung = tmp_path / "hung"
    faults = with_file_faults(tmp_path, HUNG_SYNCS=f"*/servers/*[12]/store/{files}", HUNG_WHILE=hung)
    pool = start_pool("--ic", IC, "--servers", 3, env=faults)
    pool.wait_for_step(10)
    hung.touch()
    time.sleep(2)  # For the steps that were synced before to be shown.
    limit = pool.step + STEPS_IN_FLIGHT
    time.sleep(4)
    assert pool.step <= limit
    hung.unlink()
    pool.wait_for_step(limit + 10)
    assert pool.digests[:limit + 11] == reference(IC, limit + 10)
