"""Kept steps that two disks have taken with them should come back within two minutes."""

import os

import pytest

from faults.findings import run_campaign
from support.known_issue import known_issue
from support.simulator import finds


def test_the_steps_of_five_minutes_come_back_in_two():
    is_broken = finds("lost steps take over two minutes to come back", "minutes-of-kept-steps-lost")
    with known_issue("many-lost-steps-come-back-slowly"):
        assert not is_broken


@pytest.mark.timeout(3600)
@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs root and DRIFTWELL_LONG_TESTS=1")
def test_campaign_306_passes(tmp_path):
    findings = run_campaign("--extra --crowd several all --seed 306 --substeps 3", tmp_path / "record")
    assert not findings.others
    with known_issue("many-lost-steps-come-back-slowly"):
        assert not findings.slow_restoration
