"""A pool marks a run for what happens in any of its substeps, and for the benchmark's time step."""

import numpy as np

from support.program import json_lines
from support.snapshots import Snapshot, write_hdf5
from support.workloads import PLUNGE, Workload


def lines_of_evolve(driftwell, *flags):
    return json_lines(driftwell("evolve", *flags, "--out", "/dev/null", "--json").stdout)


def test_a_coarse_substep_marks_the_run(start_pool, driftwell):
    flags = "--ic", *PLUNGE, "--dt", 3e-4, "--substeps", 150, "--steps", 1
    pool = start_pool(*flags, "--servers", 3)
    assert pool.wait() == 0
    assert pool.lines[-1]["advised_dt"] == lines_of_evolve(driftwell, *flags)[-1]["advised_dt"]
    assert "too coarse" in driftwell("record", "--from", pool.dir).stderr


def test_coarse_kicks_in_an_early_substep_mark_the_run(start_pool, driftwell, tmp_path):
    """In the middle of the first substep all particles are at the potential's centre, where next to nothing pulls."""
    velocity, dt = np.random.default_rng(2).normal(0, 100, (300, 3)), 1e-3
    snapshot = Snapshot.of(-velocity * dt / 2, velocity, 1e-9)
    flags = ("--ic", write_hdf5(tmp_path / "focus.hdf5", snapshot), *Workload(snapshot, dt=dt).flags(),
             "--external", "plummer:mass=1,scale=5")
    counts = [line.get("coarse_kicks", 0) for line in lines_of_evolve(driftwell, *flags, "--steps", 3)]
    assert counts[-1] <= len(snapshot) / 1000 < max(counts)
    pool = start_pool(*flags, "--substeps", 3, "--steps", 1, "--servers", 3)
    assert pool.wait() == 0 and pool.lines[-1].get("coarse_kicks") == max(counts)
    assert "From step 1 on, the forces" in driftwell("record", "--from", pool.dir).stderr


def test_the_benchmark_is_marked_for_its_default_step_alone(start_pool, driftwell):
    for name, flags in ("default", ()), ("chosen", ("--dt", 1e-4)):
        pool = start_pool("--ic", "merger:n=500", *flags, "--steps", 2, name=name)
        assert pool.wait() == 0
        assert ("default time step of the benchmark" in driftwell("record", "--from", pool.dir).stderr) == (not flags)
