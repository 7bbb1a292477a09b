"""A default step keeps the energy in any external potential, and the error of the energy has a sensible scale."""

import re
from typing import Any

import pytest

from support.program import json_lines

COLD = "plummer:n=60,mass=1,radius=3"
WELL = "--external", "nfw:mass=1e5,scale=3000"  # Deep, and nearly flat where the particles are.
WARNING = "the energy has changed by"


def terms(*texts: str) -> list[str]:
    return [word for text in texts for word in ("--external", text)]


@pytest.mark.parametrize("ic, external, end", [
    (COLD, terms("hernquist:mass=100,scale=0.1"), 0.01),
    (COLD, terms("nfw:mass=50,scale=0.1"), 0.02),
    (COLD, terms(*["hernquist:mass=12,scale=0.3"] * 8), 0.04),
    ("collapse:n=60,mass=1,radius=3", terms("hernquist:mass=10,scale=0.2", "plummer:mass=300,scale=2"), 0.05),
], ids=["within the softening", "nfw", "eight terms", "cusp in a core"])
def test_the_default_step_keeps_the_energy(ic: str, external: list[str], end: float, evolve: Any) -> None:
    first = evolve(ic, 1, *external).lines[1]
    dt = first["time"]
    lines = evolve(ic, 20, *external, "--dt", dt, "--substeps", int(end / dt / 20), threads=1).lines[1:]
    assert max(abs(line["energy"] - first["energy"]) for line in lines) < 0.01 * max(line["kinetic"] for line in lines)


def test_a_loss_is_told_although_the_step_is_the_advised_one(evolve: Any) -> None:
    flags = *terms("hernquist:mass=100,scale=0.1"), "--physics-version", 11, "--substeps", 100
    result = evolve(COLD, 100, *flags)
    assert result.lines[1]["time"] / 100 < min(line["advised_dt"] for line in result.lines[1:])
    assert result.stderr.count(WARNING) == 1


@pytest.mark.parametrize("steps, flags", [(1, ("--substeps", 1000)), (1000, WELL)], ids=["in step 1", "in a deep well"])
def test_a_loss_is_told(steps: int, flags: tuple[Any, ...], evolve: Any) -> None:
    dt = evolve("plummer:n=100", 1).lines[1]["time"]
    assert evolve("plummer:n=100", steps, *flags, "--dt", 3 * dt).stderr.count(WARNING) == 1
    assert WARNING not in evolve("plummer:n=100", steps, *flags, "--dt", dt / 2).stderr


def test_a_cold_start_in_an_external_well_draws_no_warning(evolve: Any) -> None:
    assert WARNING not in evolve("collapse:n=50,mass=1e-6,radius=1", 2000, *terms("plummer:mass=100,scale=5")).stderr


def test_the_error_of_a_parabolic_flyby_is_a_share_of_its_kinetic_energy(driftwell: Any) -> None:
    ic = "galaxy:n=300,halo_mass=0.001,halo_scale=0.3,halo_cutoff=1,disc_mass=0,bulge_mass=0,x=200,vx=-186.8,vy=50"
    flags = "evolve", "--ic", ic, *terms("hernquist:mass=100,scale=30"), "--until", 1.5, "--out", "/dev/null"
    printed = max(abs(float(error)) for error in re.findall(r"energy \S+ \((\S+)\)", driftwell(*flags).stderr))
    lines = json_lines(driftwell(*flags, "--json").stdout)[1:]
    true = max(abs(line["energy"] - lines[0]["energy"]) / line["kinetic"] for line in lines)
    assert abs(lines[0]["energy"]) < 0.01 * lines[0]["kinetic"] and printed == pytest.approx(true, rel=0.3)
