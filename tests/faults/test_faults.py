"""Each group of faults, on a pool of real processes under query load, and then the checker on its record."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from faults.campaign import UNSHARE
from faults.catalogue import GROUPS

HERE = Path(__file__).parent


@pytest.fixture(scope="module", autouse=True)
def privileges():
    probe = subprocess.run([*UNSHARE, "sh", "-c", "nft list ruleset && losetup --find"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"faults need namespaces, nftables and loop devices, which take root: {probe.stderr.strip()}")


@pytest.mark.parametrize("group", GROUPS)
def test_promises_hold(group, tmp_path):
    record = tmp_path / "record"
    campaign = subprocess.run([sys.executable, HERE / "campaign.py", group, "--out", record])
    check = subprocess.run([sys.executable, HERE / "check.py", record])
    assert (campaign.returncode, check.returncode) == (0, 0), f"the record and the logs are in {record}"
    shutil.rmtree(record)
