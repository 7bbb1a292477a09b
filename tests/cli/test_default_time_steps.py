"""The built-in models keep their energy with their own time steps, and `evolve` pauses if such a step is too coarse."""

import re

import pytest

from support.program import json_lines
from support.workloads import PLUNGE, PLUNGE_STEPS


@pytest.mark.parametrize("ic, end", [("collapse:n=300", 0.25), ("collapse:n=2000", 0.1), ("plummer:n=500", 5),
                                     ("plummer:n=500,mass=1,radius=1,G=1", 300), ("encounter:n=500", 3)])
def test_a_model_keeps_its_energy_to_its_natural_end(ic, end, driftwell):
    done = driftwell("evolve", "--ic", ic, "--until", end, "--out", "/dev/null", "--json", "--threads", 1)
    lines = json_lines(done.stdout)[1:]
    assert lines[-1]["energy"] == pytest.approx(lines[0]["energy"], rel=2e-3)
    assert 0.3 < lines[0]["time"] / min(line["advised_dt"] for line in lines) < 1.5


@pytest.mark.parametrize("ic, digest", [
    ("plummer:n=300", "1658f4d16a4de5b9315e6a6b3059ee9d"),
    ("collapse:n=300", "151eec757aebb475e21f1cc8d8bc1e7e"),
    ("galaxy:n=300", "57dc583864ad2ad211d356c188443732"),
    ("encounter:n=300", "fde97392ab33bf5c7fa88bc78638e229"),
])
def test_an_older_physics_version_has_the_defaults_of_release_0_5(ic, digest, evolve):
    assert evolve(ic, 3, "--physics-version", 9).digests[-1] == digest


def test_evolve_pauses_and_saves_the_last_sound_step(driftwell, evolve, tmp_path):
    out = tmp_path / "end.hdf5"
    done = driftwell("evolve", "--ic", *PLUNGE, "--steps", PLUNGE_STEPS, "--out", out, "--json", check=False)
    lines = json_lines(done.stdout)
    ratios = [lines[1]["time"] / line["advised_dt"] for line in lines[1:]]
    assert done.returncode == 1 and not out.exists() and max(ratios[:-1]) <= 4 < ratios[-1]
    saved, finer, same = re.search(r"go on with --ic (\S+) --dt (\S+), or with --dt (\S+) to", done.stderr).groups()
    assert evolve(saved, 1, "--dt", same).digests == [line["digest"] for line in lines[-2:]]
    only_line, = evolve(saved, 1, "--dt", finer).stderr.splitlines()
    assert "bounding_box" in only_line  # The system does not surround the origin.


def test_a_snapshot_remembers_who_chose_its_time_step(driftwell, evolve):
    def status_from(start):
        return driftwell("evolve", "--ic", start.path, "--steps", PLUNGE_STEPS, "--out", "/dev/null",
                         check=False).returncode

    ic, *flags = PLUNGE
    by_default = evolve(ic, 1, *flags)
    assert status_from(by_default) == 1
    assert status_from(evolve(ic, 1, *flags, "--dt", by_default.lines[1]["time"])) == 0


def test_the_benchmark_is_never_paused(evolve):
    result = evolve("merger:n=500", 5, "--softening", 0.001)
    assert len(result.lines) == 6 and "too coarse" in result.stderr
