"""Dozens of lost kept steps should be back within two minutes, while runs come and go and clients ask for replays."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


def test_the_campaign_with_seed_306_does_not_stall():
    if not os.environ.get("DRIFTWELL_LONG_TESTS"):
        pytest.xfail("it takes root and over six minutes, so it runs only with DRIFTWELL_LONG_TESTS=1")
    campaign = Path(__file__).parents[1] / "faults" / "full_campaign.py"
    subprocess.run([sys.executable, campaign, *"--extra --crowd several all --seed 306 --substeps 3".split()], check=True)
