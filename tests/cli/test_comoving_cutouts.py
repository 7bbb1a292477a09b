"""A halo cut from a box is refused whichever code wrote it, and an isolated system with such a header is not."""

import h5py
import numpy as np
import pytest

from support.snapshots import Snapshot, write_hdf5
from support.workloads import blob

PHYSICS = "--softening", 0.5, "--dt", 1e-4, "--G", 43007.1
PLACE = np.array([40_000, 55_000, 61_000])
AGES = {0: 14.1, 0.1: 12.75, 2: 3.356}  # By redshift, in the unit of time.
PLAIN, PHYSICAL = ("Conversion factor to CGS (not including cosmological corrections)",
                   "Conversion factor to physical CGS (including cosmological corrections)")


def written(path, snapshot, time, files=1, **header):
    first = write_hdf5(path, snapshot, files=files, time=time)
    with h5py.File(first, "r+") as file:
        file["Header"].attrs.update(header)
    return first


def halo(rng, count=20_000):
    whole = blob(rng, count, 100, 30)
    return whole[np.linalg.norm(whole.position, axis=1) < 170]


def comoving(body, redshift, place, velocity_power):
    """The power of the scale factor is 1 in SWIFT's velocities, and 1/2 in GADGET's."""
    a = 1 / (1 + redshift)
    peculiar = body.velocity - 0.0677 * np.sqrt(0.31 / a**3 + 0.69) * body.position
    return Snapshot.of(body.position / a + place, peculiar * a ** (velocity_power - 1), body.mass)


@pytest.mark.parametrize("place", [0, PLACE], ids=["centred", "in its box"])
@pytest.mark.parametrize("redshift", AGES)
def test_a_cutout_whose_time_is_the_age_of_the_universe(redshift, place, rng, refused, tmp_path):
    path = written(tmp_path / "in", comoving(halo(rng), redshift, place, 1), AGES[redshift], Redshift=[redshift],
                   BoxSize=[1e5] * 3)
    assert "cosmological" in refused(path, *PHYSICS)


@pytest.mark.parametrize("power", [0.5, 1], ids=["GADGET", "SWIFT"])
@pytest.mark.parametrize("header", [{"Redshift": 2.0}, {"Scale-factor": 1 / 3}, {"ExpansionFactor": 1 / 3}])
@pytest.mark.parametrize("count, place", [(20_000, 0), (300, PLACE)])
def test_a_cutout_that_has_lost_its_time(count, place, header, power, rng, refused, tmp_path):
    path = written(tmp_path / "in", comoving(halo(rng, count), 2, place, power), 0.0, **header)
    assert "redshift of 2" in refused(path, *PHYSICS)


def infall(rng):
    satellite = blob(rng, 3000, 10, 8, [0, 600, 0])
    satellite.velocity += [30, -90, 0]
    return blob(rng, 3000, 80, 20) + satellite


@pytest.mark.parametrize("make, time, header", [
    (infall, 1, dict(Redshift=0.0, Omega0=0.3, BoxSize=0.0)),
    (infall, 1, dict(Omega0=0.3)),
    (infall, 0, dict(Redshift=2.0, BoxSize=1e5)),
    (halo, AGES[2], dict(Redshift=2.0, BoxSize=1e5)),
    (halo, AGES[0], {"Redshift": 0.0, "Scale-factor": 1.0, "BoxSize": 1e5}),
])
def test_an_isolated_system_with_such_a_header_runs(make, time, header, rng, evolve, tmp_path):
    assert len(evolve(written(tmp_path / "in", make(rng), time, **header), 0, *PHYSICS).lines) == 1


@pytest.mark.parametrize("time", [0, 1])
@pytest.mark.parametrize("isolated, cosmological", [
    ({"a_scaling": 0.0}, {"a_scaling": 1.0}),
    ({"a-scale exponent": [1.0], PLAIN: [3e21], PHYSICAL: [3e21]}, {PHYSICAL: [1e21]}),
], ids=["GADGET-4", "SWIFT"])
def test_the_attributes_of_any_table_decide(isolated, cosmological, time, rng, evolve, refused, tmp_path):
    path = written(tmp_path / "in.hdf5", blob(rng, 20) + blob(rng, 4, type=4), time, files=2)

    def mark(attributes):
        with h5py.File(tmp_path / "in.1.hdf5", "r+") as file:
            file["PartType4/Coordinates"].attrs.update(attributes)

    mark(isolated)
    evolve(path, 0, *PHYSICS)
    mark(cosmological)
    assert "comoving" in refused(path, *PHYSICS)
    assert "comoving" in refused(f"encounter:galaxies=1,1.file={path}", *PHYSICS)
    evolve(evolve(path, 0, *PHYSICS, "--cosmological-as-isolated").path, 0)
