"""Each group of faults, on a pool of real processes under query load, and then the checker on its record.

The faults of catalogue/rows.py are not among them: they need more than 32 servers, which then form several groups.
They take a dozen cores and half an hour. docs/guarantees.md tells how to run those.
"""

import subprocess
import sys
from pathlib import Path

import pytest

from faults.campaign import UNSHARE
from faults.catalogue import GROUPS

HERE = Path(__file__).parent
CAMPAIGNS = {
    **{group: [group] for group in GROUPS},
    "copies": ["copies", "--servers=3"],  # With more, the cut links would be part of the relay tree.
    "losses_with_only_a_checkpoint": ["losses", "--from-file"],
    "a_minority_with_every_slice": ["--copies=5", "cut_off_etcd", "split_by_lab", "kill_majority"],
    "three_servers": ["--servers=3", "kill_leader", "pause_worker", "cut_off_leader", "terminate", "kill_one_etcd",
                      "return_on_old_disk", "return_on_empty_disk", "return_on_damaged_disk", "black_out"],
}


@pytest.fixture(scope="module", autouse=True)
def privileges():
    probe = subprocess.run([*UNSHARE, "sh", "-c", "nft list ruleset && losetup --find"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"faults need namespaces, nftables and loop devices, which take root: {probe.stderr.strip()}")


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_promises_hold(name, tmp_path):
    record = tmp_path / "record"
    campaign = subprocess.run([sys.executable, HERE / "campaign.py", *CAMPAIGNS[name], "--out", record])
    check = subprocess.run([sys.executable, HERE / "check.py", record])
    assert (campaign.returncode, check.returncode) == (0, 0), f"the record and the logs are in {record}"
