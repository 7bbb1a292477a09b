"""Forces meet their accuracy, a coarse time step is noticed, and a galaxy stays at rest."""

import numpy as np

from support import direct
from support.known_issue import known_issue
from support.program import driftwell, json_lines
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import PLUNGE, Workload


def lines_of(*flags, out="/dev/null"):
    return json_lines(driftwell("evolve", "--ic", *flags, "--out", out, "--json", "--threads", 1, check=False).stdout)


def test_forces_in_a_thin_disc(tmp_path):
    lines_of("galaxy:n=2.1e5,star_fraction=0.9,disc_height=0.1,softening=0.03", "--steps", 0, "--forces",
             out=tmp_path / "disc.hdf5")
    disc = read_hdf5(tmp_path / "disc.hdf5")
    errors = direct.errors(disc, Workload(disc, 0.03), np.arange(0, len(disc), 250))[0]
    with known_issue("thin-discs-miss-the-accuracy"):
        assert np.all(np.percentile(errors, direct.PERCENTILES) <= direct.REFERENCE)


def test_a_step_advises_what_its_worst_substep_does():
    single = lines_of(*PLUNGE, "--dt", 3e-4, "--steps", 150)
    whole = lines_of(*PLUNGE, "--dt", 3e-4, "--steps", 1, "--substeps", 150)
    with known_issue("substeps-hide-a-coarse-step"):
        assert whole[1]["advised_dt"] == min(line["advised_dt"] for line in single[1:])


def test_two_holes_with_substeps_advise_a_step(tmp_path):
    holes = Snapshot.of([[-1, 0, 0], [1, 0, 0]], [[0, -0.3, 0], [0, 0.3, 0]], type=5)
    lines = lines_of(write_hdf5(tmp_path / "holes.hdf5", holes), *Workload(holes, G=1).flags(), "--hole-substeps", 6,
                     "--steps", 1)
    with known_issue("hole-substeps-hide-a-coarse-step"):
        assert lines[1]["advised_dt"] is not None


def test_a_default_step_keeps_the_energy_in_an_external_potential():
    lines = lines_of("plummer:n=1000", "--external", "plummer:mass=3,scale=0.3", "--until", 0.5)
    with known_issue("default-step-ignores-external-potentials"):
        assert abs(lines[-1]["energy"] / lines[1]["energy"] - 1) < 0.02


def test_a_large_spinning_halo_does_not_drift(tmp_path):
    lines_of("galaxy:n=1.5e6,halo_spin=0.04", "--steps", 0, out=tmp_path / "galaxy.hdf5")
    galaxy = read_hdf5(tmp_path / "galaxy.hdf5")
    with known_issue("spinning-haloes-drift"):
        assert np.linalg.norm(np.average(galaxy.velocity, 0, galaxy.mass)) < 0.01
