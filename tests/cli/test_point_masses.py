"""An encounter takes a lone point mass."""

from typing import Any

import numpy as np
import pytest

from support.discs import G


def point(number: int, mass: float) -> str:
    keys = "halo_mass=0", "disc_mass=0", "bulge_mass=0", f"black_hole_mass={mass}"
    return ",".join(f"{number}.{key}" for key in keys)


def halo(number: int) -> str:
    return ",".join(f"{number}.{key}" for key in ("halo=hernquist", "disc_mass=0", "bulge_mass=0"))


@pytest.mark.parametrize("own, host", [(2, 1), (1, 2)])
def test_a_point_mass_circles_in_a_halo(own: int, host: int, evolve: Any) -> None:
    model = f"encounter:n=20000,{halo(host)},{point(own, 0.1)},pericentre=40,eccentricity=0,black_hole_softening=1"
    for steps in 0, 100:
        world = evolve(model, steps, "--dt", 0.002).snapshot()
        hole, rest = world[world.type == 5], world[world.type != 5]
        assert len(world) == 20_000 and hole.mass.tolist() == [0.1] and hole.id >> np.uint64(40) == own
        centre = np.median(rest.position, axis=0)
        assert np.linalg.norm(hole.position - centre) == pytest.approx(40, rel=0.05)
        within = rest.mass[np.linalg.norm(rest.position - centre, axis=1) < 40].sum()
        assert np.linalg.norm(hole.velocity) == pytest.approx(np.sqrt(G * within / 40), rel=0.05)


def test_it_falls_in_from_afar_among_external_potentials(evolve: Any) -> None:
    done = evolve(f"encounter:n=5000,{point(2, 1)}", 2, "--external", "plummer:mass=1,scale=30")
    assert "expect a first pericentre of 10 " in done.stderr
    assert np.isfinite(done.snapshot().velocity).all()


@pytest.mark.parametrize("model, words", [
    (f"encounter:{point(2, 1)},2.n=5", "a point mass has n=1"), (f"encounter:{point(2, 0)}", "needs a halo"),
    (f"encounter:{point(1, 1)},{point(2, 1)}", "only beside a built-in galaxy"),
    ("galaxy:halo_mass=0,disc_mass=0,bulge_mass=0,black_hole_mass=1", "only beside a built-in galaxy")])
def test_senseless_point_masses_are_refused(model: str, words: str, refused: Any) -> None:
    assert words in refused(model)
