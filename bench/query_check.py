"""Checks the answers that researchers.py saved against a snapshot of their step, with NumPy.

The snapshot is read in chunks, so it may be larger than memory. Each check takes its share of every chunk with `part`,
on any thread, and then compares all the shares with the answer in `is_right`.
"""

import concurrent.futures
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import h5py
import numpy as np

from pool_client import PoolError

RECORD = np.dtype([("position", "f8", 3), ("velocity", "f8", 3), ("mass", "f8"), ("id", "u8"), ("type", "u1")])
CHUNK_PARTICLES = 1 << 19
# A particle on the edge of a bin may be rounded into either side of it. One wrong step moves thousands.
MAX_PARTICLES_ON_EDGES = 2


def read_chunks(path):
    with h5py.File(path) as file:
        for kind in range(6):
            group = file.get(f"PartType{kind}")
            for first in range(0, len(group["ParticleIDs"]) if group else 0, CHUNK_PARTICLES):
                rows = slice(first, first + CHUNK_PARTICLES)
                ids = group["ParticleIDs"][rows]
                chunk = np.empty(len(ids), RECORD)
                chunk["id"] = ids
                chunk["type"] = kind
                chunk["position"] = group["Coordinates"][rows]
                chunk["velocity"] = group["Velocities"][rows]
                chunk["mass"] = group["Masses"][rows]
                yield chunk


def joined_by_id(parts):
    particles = np.concatenate([np.empty(0, RECORD), *parts])
    return particles[np.argsort(particles["id"])]


def within(chunk, centre, radius):
    near = chunk[np.abs(chunk["position"][:, 0] - centre[0]) <= 1.001 * radius]
    return near[np.sum((near["position"] - centre) ** 2, axis=1) <= radius * radius]


class Check:
    def __init__(self, answer, folder, step):
        self.answer = answer
        self.parameters = answer["parameters"]
        self.file = answer["file"] and folder / answer["file"]
        self.step = step

    def selected(self, chunk):
        return within(chunk, self.parameters["sphere"][:3], self.parameters["sphere"][3])


class Cutout(Check):
    def part(self, chunk):
        return self.selected(chunk)

    def is_right(self, parts):
        if self.file and not np.array_equal(joined_by_id(read_chunks(self.file)), joined_by_id(parts)):
            return False
        return self.answer["count"] == sum(map(len, parts))


class IdList(Check):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.ids = np.array(self.answer["ids"] or self.parameters["ids"], np.uint64)

    def part(self, chunk):
        return chunk[np.isin(chunk["id"], self.ids)]

    def is_right(self, parts):
        return np.load(self.file).tobytes() == joined_by_id(parts).tobytes()


class Tracks(IdList):
    def is_right(self, parts):
        tracks = json.loads(self.file.read_text())
        wanted = joined_by_id(parts)
        row = tracks["steps"].index(self.step)
        return (tracks["ids"] == wanted["id"].tolist()
                and np.array_equal(tracks["coordinates"][row], wanted["position"])
                and np.array_equal(tracks["velocities"][row], wanted["velocity"]))


class Subsample(Check):
    """The pool chooses the particles. They must be true ones, and about as many as were asked for."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.got = joined_by_id([np.load(self.file).view(RECORD)] if self.file else [])

    def part(self, chunk):
        return len(chunk), chunk[np.isin(chunk["id"], self.got["id"])]

    def is_right(self, parts):
        expected = self.parameters["sample"] * sum(count for count, _ in parts)
        return (abs(self.answer["count"] - expected) < 6 * np.sqrt(expected) + 6
                and np.array_equal(self.got, joined_by_id(particles for _, particles in parts)))


class Binned(Check):
    """A subclass sets `edges` and `mass` from the answer, and says with `coordinates` what is binned."""

    def part(self, chunk):
        particles = self.selected(chunk)
        cells = np.zeros(len(particles), np.int64)
        inside = np.ones(len(particles), bool)
        for values, edges in zip(self.coordinates(particles), self.edges):
            bins = np.searchsorted(edges, values, "right") - 1
            inside &= (bins >= 0) & (bins < len(edges) - 1)
            cells = cells * (len(edges) - 1) + bins
        used, cells = np.unique(cells[inside], return_inverse=True)
        sums = [np.bincount(cells, weights[inside]) for weights in self.weights(particles)]
        return used, sums, chunk["mass"].max()

    def weights(self, particles):
        return [particles["mass"]]

    def total(self, parts, which):
        total = np.zeros(self.mass.size)
        for used, sums, _ in parts:
            total[used] += sums[which]
        return total

    def is_right(self, parts):
        mass = self.total(parts, 0)
        difference = np.abs(mass - self.mass.ravel())
        heaviest = max(part[2] for part in parts)
        return (abs(mass.sum() - self.mass.sum()) <= 1e-8 * mass.sum()
                and difference.sum() <= 2 * MAX_PARTICLES_ON_EDGES * heaviest + 1e-8 * mass.sum())

    def in_frame(self, particles):
        """Positions, velocities, radii and radial velocities, relative to the query's centre."""
        position = particles["position"] - self.parameters["centre"]
        velocity = particles["velocity"] - self.parameters["velocity"]
        radius = np.sqrt(np.sum(position ** 2, axis=1))
        return position, velocity, radius, np.sum(position * velocity, axis=1) / radius


class Profile(Binned):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        profile = json.loads(self.file.read_text())
        self.edges = [np.geomspace(self.parameters["rmin"], self.parameters["rmax"], self.parameters["bins"] + 1)]
        self.mass = np.array(profile["mass"])
        self.radial_momentum = np.nan_to_num(np.array(profile["radial_velocity"], float)) * self.mass

    def selected(self, chunk):
        return within(chunk, self.parameters["centre"], self.parameters["rmax"])

    def coordinates(self, particles):
        return [self.in_frame(particles)[2]]

    def weights(self, particles):
        return [particles["mass"], particles["mass"] * self.in_frame(particles)[3]]

    def is_right(self, parts):
        tolerance = 1e-6 * np.abs(self.radial_momentum).max()
        return super().is_right(parts) and np.allclose(self.total(parts, 1), self.radial_momentum, 0, tolerance)


class Histogram(Binned):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.edges = [np.linspace(*self.parameters[side + "range"], self.parameters[side + "bins"] + 1)
                      for side in "xy"]
        self.mass = np.load(self.file)["mass"]

    def coordinates(self, particles):
        position, velocity, radius, radial_velocity = self.in_frame(particles)
        quantities = dict(x=position[:, 0], z=position[:, 2], vx=velocity[:, 0], vz=velocity[:, 2], r=radius,
                          vr=radial_velocity)
        return [quantities[self.parameters[side]] for side in "xy"]


class Picture(Binned):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        picture = np.load(self.file)
        width, pixels = self.parameters["width"], self.parameters["pixels"]
        self.edges = [np.linspace(-width / 2, width / 2, pixels + 1)] * 2
        self.mass = picture["density"] * (width / pixels) ** 2
        self.screen_axes = np.array([picture["up"], picture["right"]])

    def coordinates(self, particles):
        offsets = particles["position"] - self.parameters["centre"]
        return [np.sum(offsets * axis, axis=1) for axis in self.screen_axes]

    def is_right(self, parts):
        axis = self.parameters["axis"]
        line_of_sight = np.eye(3)["xyz".index(axis)] if isinstance(axis, str) else np.array(axis)
        return np.allclose(self.screen_axes @ line_of_sight, 0) and super().is_right(parts)


CHECKS = {"cutout": Cutout, "large cutout": Cutout, "ids": IdList, "tracks": Tracks, "subsample": Subsample,
          "profile": Profile, "histogram": Histogram, "picture": Picture}


def exporter(pool):
    """A `write_snapshot` for check_answers that exports from a live pool."""

    def write_snapshot(step, path):
        # Servers may still be coming back from their faults.
        for tries_left in (2, 1, 0):
            try:
                return pool.command("export", "--from", pool.folder, "--step", step, "--out", path, timeout_s=3600)
            except PoolError:
                if not tries_left:
                    raise
                time.sleep(10)

    return write_snapshot


def check_answers(folder, write_snapshot, scratch=None):
    """Checks the answers in `folder`. `write_snapshot(step, path)` must write that step as one GADGET HDF5 file."""
    folder = Path(folder)
    answers = json.loads((folder / "answers.json").read_text())
    checked = wrong = 0
    for step in sorted({step for answer in answers for step in answer["steps"]}):
        checks = [CHECKS[answer["kind"]](answer, folder, step) for answer in answers if step in answer["steps"]]
        parts = []
        with tempfile.TemporaryDirectory(dir=scratch) as temporary:
            write_snapshot(step, f"{temporary}/step.hdf5")
            with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
                for chunk in read_chunks(f"{temporary}/step.hdf5"):
                    parts.append(list(threads.map(lambda check: check.part(chunk), checks)))
        for check, its_parts in zip(checks, zip(*parts)):
            checked += 1
            if not check.is_right(its_parts):
                wrong += 1
                print(f"Wrong answer about step {step}: {check.answer['kind']} {check.parameters}", file=sys.stderr)
    return dict(answers_checked=checked, answers_wrong=wrong)
