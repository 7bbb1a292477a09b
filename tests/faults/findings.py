"""Runs a long campaign, and tells the complaints that journal/bugs/open/many-lost-steps-come-back-slowly.md explains
from all others."""

import collections
import json
import re
import subprocess
import sys
from pathlib import Path

from faults import check
from faults.history import read_lines

Findings = collections.namedtuple("Findings", "slow_restoration others")

WAITS_FOR_STEPS = re.compile(r"waited \d+ s for (every held step to have its copies|an answer to /v1/steps/\d+)")
INSISTING_CLIENT = "P44 a client that insists gets its answer"
STEP_IS_LOST = re.compile(r"step \d+ (cannot be read, and )?is being recomputed")


def waited_for_lost_steps(stall):
    shortfall = (stall["status"] or {}).get("short_of_copies", {})
    return bool(WAITS_FOR_STEPS.match(stall["what"]) and shortfall.get("unreadable_steps"))


def findings_in(record, exit_status):
    """`exit_status` is that of full_campaign.py, which has checked the record."""
    saved = json.loads((record / "findings.json").read_text())
    stalls = {event["what"] for event in read_lines([record / "events.jsonl"])
              if event["event"] == "stall" and waited_for_lost_steps(event)}
    findings = Findings([], [])
    for promise, complaints in saved["broken"].items():
        for complaint in complaints:
            is_known = (promise == check.RECOVERS and complaint in stalls or
                        promise == INSISTING_CLIENT and STEP_IS_LOST.search(complaint))
            (findings.slow_restoration if is_known else findings.others).append(f"{promise}: {complaint}")
    # A stall ends the campaign before it has tried everything. But the bits are checked from the first step on.
    findings.others.extend(f"{promise}: not tested" for promise in saved["untested"]
                           if not stalls or promise.startswith("4: "))
    has_ended = any(event["event"] == "last outage" for event in read_lines([record / "events.jsonl"]))
    if not stalls and (not has_ended or exit_status != (1 if saved["broken"] else 0)):
        findings.others.append(f"the campaign failed, with status {exit_status}")
    return findings


def run_campaign(arguments, record):
    campaign = Path(__file__).with_name("full_campaign.py")
    done = subprocess.run([sys.executable, campaign, "--keep", record, *arguments.split()])
    return findings_in(record, done.returncode)
