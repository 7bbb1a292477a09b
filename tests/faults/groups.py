"""Judges the catalogues that `full_campaign.py --groups` records."""

import json
import tempfile
from pathlib import Path

import numpy as np

from faults import answers
from support.pool import Pool

SAME_BITS = "P146 a catalogue is that of a pool without faults"
MEMBERS = "P146 groups share no particle, and have the mass of their members"
MOST_COMPARED = 8


def judge_members(line, particles):
    """Servers that were chosen at random gave the catalogue, and the members of each of its groups."""
    groups = [particles[np.isin(particles["id"], ids)] for ids in line["members"]]
    if len(set().union(*line["members"])) != sum(map(len, line["members"])):
        return "a particle is listed twice"
    type_masses = np.array([np.bincount(group["type"].astype(int), group["mass"], 6) for group in groups])
    return answers.compare(line["answer"], counts=np.array([len(group) for group in groups]),
                           masses=np.array([group["mass"].sum() for group in groups]), type_masses=type_masses)


def to_compare(lines):
    """Some catalogues from all through the campaign that depend on their own step alone."""
    own = list({line["step"]: line for line in lines if line["status"] == 200 and "since=" in line["path"]}.values())
    return own[::len(own) // MOST_COMPARED + 1]


def judge_bits(line, snapshot):
    """`snapshot` is evolve's file of the catalogue's step."""
    with (tempfile.TemporaryDirectory() as folder,
          Pool(Path(folder, "run"), "--ic", snapshot, "--steps", 0, "--servers", 2, "--stay") as pool):
        right = json.loads(pool.request("/v1/steps/latest/groups?min_count=100").body)
    wrong = [key for key in right if key not in ("step", "time", "since") and line["answer"].get(key) != right[key]]
    return f"the catalogue of step {line['step']} differs in {wrong}" if wrong else None
