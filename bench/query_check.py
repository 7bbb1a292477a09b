"""Checks the answers that query_load.py got, with NumPy, against an export of each step."""

import hashlib
import io
import sys
import tempfile
from pathlib import Path

import numpy as np
from PIL import Image

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support.program import driftwell
from support.snapshots import read_hdf5

RECORD = np.dtype([("position", "f8", 3), ("velocity", "f8", 3), ("mass", "f8"), ("id", "u8"), ("type", "u1")])
SCREEN_AXES = dict(x=[2, 1], y=[2, 0], z=[1, 0])  # Up, then right.


class World:
    def __init__(self, snapshot):
        self.all = snapshot
        self.by_x = np.argsort(snapshot.position[:, 0])
        self.x = snapshot.position[self.by_x, 0]

    def sphere(self, centre, radius):
        """The rows within it, rising, and their squared distances."""
        rows = np.sort(self.by_x[slice(*np.searchsorted(self.x, centre[0] + np.array([-1.001, 1.001]) * radius))])
        squared = ((self.all.position[rows] - centre) ** 2).sum(axis=1)
        return rows[squared <= radius * radius], squared[squared <= radius * radius]

    def particles(self, query):
        sphere = query.parameters.get("sphere")
        if sphere:
            rows = self.sphere(sphere[:3], sphere[3])[0]
        else:
            rows = np.searchsorted(self.all.id, np.sort(np.uint64(query.ids)))
        records = np.empty(len(rows), RECORD)
        for name in RECORD.names:
            records[name] = getattr(self.all, name)[rows]
        return hashlib.sha256(records.tobytes()).digest() == query.evidence

    def profile(self, query):
        rows, squared = self.sphere(query.parameters["centre"], query.parameters["rmax"])
        shells = np.digitize(np.sqrt(squared), query.evidence["edges"])
        bins = len(query.evidence["count"])
        count, mass = (np.bincount(shells, weights, bins + 1)[1:bins + 1] for weights in (None, self.all.mass[rows]))
        return count.tolist() == query.evidence["count"] and np.allclose(mass, query.evidence["mass"], 1e-8, 0)

    def projection(self, query):
        axes = SCREEN_AXES[query.parameters["axis"]]
        width, pixels = query.parameters["width"], query.parameters["pixels"]
        offsets = (self.all.position[:, axis] - query.parameters["centre"][axis] for axis in axes)
        mass = np.histogram2d(*offsets, pixels, [[-width / 2, width / 2]] * 2, weights=self.all.mass)[0]
        low, high = map(float, query.evidence[0].split(","))
        colours = 255 * np.log(np.clip(mass * (pixels / width) ** 2, low, high) / low) / np.log(high / low)
        return np.abs(np.array(Image.open(io.BytesIO(query.evidence[1])))[::-1] - colours).max() < 0.501


def check_answers(url, queries):
    """Returns how many answers there were, and how many of them were wrong."""
    answered = [query for query in queries if query.status == 200 and query.evidence is not None]
    wrong = 0
    for step in sorted({query.step for query in answered}):
        with tempfile.TemporaryDirectory() as folder:
            driftwell("export", "--from", url, "--step", step, "--out", f"{folder}/step.hdf5", timeout_s=3600)
            world = World(read_hdf5(f"{folder}/step.hdf5"))
        for query in answered:
            if query.step == step and not getattr(world, query.path)(query):
                print(f"wrong: step {step}, {query.path} {query.parameters}", file=sys.stderr)
                wrong += 1
    return len(answered), wrong
