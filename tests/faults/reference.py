"""The fault-free history, from `driftwell evolve`: every digest, and the particles at whichever steps are wanted."""

import concurrent.futures
import os
import shutil
import tempfile
from pathlib import Path

import h5py
import numpy as np

from support.program import driftwell, json_lines

PARTICLE = np.dtype([("id", "<u8"), ("type", "<u8"), ("mass", "<f8"), ("position", "<f8", 3), ("velocity", "<f8", 3)])
DATASETS = {"id": "ParticleIDs", "mass": "Masses", "position": "Coordinates", "velocity": "Velocities"}


def read_particles(source):
    """The particles of a GADGET HDF5 file, sorted by ID."""
    parts = [np.zeros(0, PARTICLE)]
    with h5py.File(source, "r") as file:
        for kind in range(6):
            if group := file.get(f"PartType{kind}"):
                part = np.zeros(len(group["ParticleIDs"]), PARTICLE)
                part["type"] = kind
                for field, dataset in DATASETS.items():
                    part[field] = group[dataset][...]
                parts.append(part)
    particles = np.concatenate(parts)
    return particles[np.argsort(particles["id"], kind="stable")]


def read_physics(path):
    """The time step and the grids, from the attributes of an export."""
    with h5py.File(path, "r") as file:
        return dict(file["Driftwell"].attrs)


def _evolve(start, steps, out, flags, threads):
    done = driftwell("evolve", "--ic", start, "--steps", steps, "--out", out, "--json", "--threads", threads, *flags,
                     timeout_s=None)
    return json_lines(done.stdout)


def _visit_stretch(start, step, visits, flags, folder, saves):
    """Walks from the snapshot `start`, which holds `step`, through the steps of `visits`."""
    results = []
    for target, tasks in visits:
        if target > step:
            out = folder / f"{start.name.partition('.')[0]}.{target}.hdf5"
            _evolve(start, target - step, out, flags, threads=1)
            start.unlink()
            start, step = out, target
        if target in saves:
            shutil.copy(start, saves[target])
        particles, physics = read_particles(start), read_physics(start)
        results += [result for task in tasks for result in task(particles, physics)]
    start.unlink()
    return results


def replay(ic, flags, last_step, tasks, saves=None):
    """Returns the --json line of each step up to `last_step`, and all that `tasks` yield. That maps a step to
    generators, which are given its particles and physics. One chain of `evolve` gives the lines, and side chains from
    its snapshots visit the steps. `saves` maps steps to the files in which their snapshots are wanted."""
    saves = saves or {}
    tasks = {**dict.fromkeys(saves, []), **tasks}
    cores = len(os.sched_getaffinity(0))
    stride = last_step // cores + 1
    with tempfile.TemporaryDirectory() as name, concurrent.futures.ProcessPoolExecutor(cores) as executor:
        folder, futures = Path(name), []
        lines = _evolve(ic, 0, folder / "0.hdf5", flags, min(cores, 4))
        for first in range(0, last_step + 1, stride):
            start = folder / f"{first}.hdf5"
            length = min(stride, last_step - first)
            stretch = _evolve(start, length, folder / f"{first + stride}.hdf5", flags, min(cores, 4))
            assert stretch[0]["digest"] == lines[-1]["digest"], "a snapshot did not continue with the same bits"
            lines += stretch[1:]
            visits = [(step, tasks[step]) for step in range(first, first + stride) if step in tasks]
            futures.append(executor.submit(_visit_stretch, start, first, visits, flags, folder, saves))
        return lines, [result for future in futures for result in future.result()]
