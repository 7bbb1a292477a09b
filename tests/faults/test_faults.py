"""Each group of faults, on a pool of real processes under query load, and then the checker on its record.

The faults of catalogue/rows.py are not among them: they need more than 32 servers, which then form several groups.
They take a dozen cores and half an hour. tests/promises.md tells how to run those.
"""

import os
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
    "a_minority_with_every_slice": ["--copies=5", "cut_off_voters", "split_by_lab", "kill_majority"],
    "three_servers": ["--servers=3", "kill_leader", "pause_worker", "cut_off_leader", "terminate", "kill_one_voter",
                      "return_on_old_disk", "return_on_empty_disk", "return_on_damaged_disk", "black_out"],
}
# With several runs, branches, replacements, deletions, pins and replays.
OPERATIONS = {
    "with_substeps": ["--seed=1", "--substeps=3", "remove_running_server", "black_out_after_pin", "cut_labs_power",
                      "cut_off_leader", "return_on_old_disk"],
    "with_lost_steps": ["--seed=2", "remove_dead_server", "lose_kept_steps", "repair_over_slow_link", "kill_leader",
                        "pause_leaders_lab", "split_by_lab"],
}


@pytest.fixture(scope="module", autouse=True)
def privileges():
    probe = subprocess.run([*UNSHARE, "sh", "-c", "nft list ruleset && losetup --find"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"faults need namespaces, nftables and loop devices, which take root: {probe.stderr.strip()}")


def run_and_check(program, arguments, record):
    campaign = subprocess.run([sys.executable, HERE / program, *arguments, "--out", record])
    check = subprocess.run([sys.executable, HERE / "check.py", record])
    assert (campaign.returncode, check.returncode) == (0, 0), f"the record and the logs are in {record}"


@pytest.mark.parametrize("name", OPERATIONS)
def test_promises_hold_while_runs_come_and_go(name, tmp_path):
    run_and_check("operations.py", OPERATIONS[name], tmp_path / "record")


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_promises_hold(name, tmp_path):
    run_and_check("campaign.py", CAMPAIGNS[name], tmp_path / "record")


def test_no_shown_step_and_no_series_stays_unavailable(tmp_path):
    subprocess.run([sys.executable, HERE / "full_campaign.py", "--keep", tmp_path / "record", "--patient", "--series", "one",
                    "rot_slices", "fail_syncs", "return_on_old_disk", "--particles=5200"], check=True)


@pytest.mark.timeout(3600)
@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
def test_small_disks_cost_no_kept_step(tmp_path):
    subprocess.run([sys.executable, HERE / "full_campaign.py", "--keep", tmp_path / "record", "--disk", "100MB", "several",
                    "all", "--seed", "213"], check=True)


def test_no_step_is_lost_or_recomputed_when_all_guests_vanish_with_their_disks(tmp_path):
    subprocess.run([sys.executable, HERE / "guests.py", "--rounds", "2", "--out", tmp_path / "record"], check=True)


def test_a_server_with_a_slow_link_gets_no_slices(tmp_path):
    subprocess.run([sys.executable, HERE / "slow_link.py", tmp_path / "record"], check=True)


def test_so_does_one_whose_link_has_a_short_queue_and_drops_packets(tmp_path):
    subprocess.run([sys.executable, HERE / "slow_link.py", tmp_path / "record", "--short-queue"], check=True)
