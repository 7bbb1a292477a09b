"""A pool marks a run for what happens in any of its substeps, and for the benchmark's time step."""

import json

import numpy as np

import driftwell as client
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


def test_a_lost_energy_is_marked_at_three_times_the_advised_step(start_pool, driftwell):
    dt = 3 * lines_of_evolve(driftwell, "--ic", "plummer:n=100", "--steps", 1)[1]["time"]
    pool = start_pool("--ic", "plummer:n=100", "--dt", dt, "--substeps", 100, "--steps", 10)
    assert pool.wait() == 0 and abs(pool.lines[-1]["energy"] / pool.lines[1]["energy"] - 1) > 0.05
    warnings = json.loads(driftwell("record", "--from", pool.dir).stdout).get("accuracy_warnings", [])
    assert len(warnings) == 1 and "the energy had changed" in warnings[0]
    assert warnings[0] in driftwell("status", "--from", pool.dir).stdout
    fine = start_pool("--ic", "plummer:n=100", "--dt", dt / 6, "--substeps", 100, "--steps", 3, name="fine")
    assert fine.wait() == 0 and "accuracy_warnings" not in json.loads(driftwell("record", "--from", fine.dir).stdout)


def test_force_check_finds_no_false_errors_near_a_hole(start_pool):
    pool = start_pool("--ic", "galaxy:n=5000,softening=0.03,black_hole_mass=0.5", "--hole-substeps", 6, "--steps", 2,
                      "--keep-every", 1, "--stay")
    pool.wait_for_step(2)
    found = client.connect(pool.servers[0].url, pool.token, progress=False).at(1).force_check(count=5000)
    assert found.max_error < 0.02 and len(found.ids) > 4500


def test_an_energy_that_is_lost_within_step_1_in_a_deep_well_is_marked(start_pool, driftwell):
    dt = 3 * lines_of_evolve(driftwell, "--ic", "plummer:n=100", "--steps", 1)[1]["time"]
    pool = start_pool("--ic", "plummer:n=100", "--dt", dt, "--external", "nfw:mass=1e5,scale=3000", "--substeps", 1000,
                      "--steps", 1, "--servers", 2)
    assert pool.wait() == 0
    assert "By step 1 the energy had changed" in driftwell("record", "--from", pool.dir).stderr
