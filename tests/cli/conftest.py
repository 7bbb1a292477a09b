"""Fixtures for tests of `evolve`."""

import dataclasses
import itertools
from pathlib import Path

import numpy as np
import pytest

from support.program import json_lines
from support.snapshots import read_hdf5, write_hdf5
from support.workloads import Workload


@dataclasses.dataclass
class Evolved:
    path: Path
    lines: list
    stderr: str

    @property
    def digests(self):
        return [line["digest"] for line in self.lines]

    @property
    def remarks(self):
        """The lines of stderr, but for the advice to users of yt, which nearly every snapshot gets."""
        return [line for line in self.stderr.splitlines() if " info to read this file with yt, " not in line]

    def snapshot(self):
        return read_hdf5(self.path)


@pytest.fixture
def rng():
    return np.random.default_rng(20)


@pytest.fixture
def evolve(driftwell, tmp_path):
    """evolve(ic, steps, *flags) takes a path, a model or a Workload, and returns what came of it."""
    numbers = itertools.count()

    def run(ic, steps, *flags, threads=2, env=None):
        out = tmp_path / f"out{next(numbers)}.hdf5"
        if isinstance(ic, Workload):
            ic, flags = write_hdf5(tmp_path / "workload.hdf5", ic.snapshot), [*ic.flags(), *flags]
        done = driftwell("evolve", "--ic", ic, "--steps", steps, "--out", out, "--json", "--threads", threads, *flags,
                         env=env)
        return Evolved(out, json_lines(done.stdout), done.stderr)

    return run


@pytest.fixture
def refused(driftwell):
    """refused(ic, *flags) returns the one line with which `evolve` refuses that input."""

    def run(ic, *flags):
        done = driftwell("evolve", "--ic", ic, *flags, "--steps", 0, "--out", "/dev/null", check=False)
        assert done.returncode == 2 and done.stderr.count("\n") == 1, done.stderr
        return done.stderr

    return run
