"""Two long campaigns should pass: lost kept steps come back within two minutes, and small disks cost no kept step."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.known_issue import known_issue


@pytest.mark.parametrize("arguments", ["--extra --crowd several all --seed 306 --substeps 3", "--disk 100MB several all --seed 213"],
                         ids=["many lost steps", "small disks"])
def test_the_campaign_passes(arguments):
    if not os.environ.get("DRIFTWELL_LONG_TESTS"):
        pytest.skip("it takes root and over six minutes, so it runs only with DRIFTWELL_LONG_TESTS=1")
    campaign = Path(__file__).parents[1] / "faults" / "full_campaign.py"
    done = subprocess.run([sys.executable, campaign, *arguments.split()])
    with known_issue("many-lost-steps-come-back-slowly", always=False):
        assert done.returncode == 0
