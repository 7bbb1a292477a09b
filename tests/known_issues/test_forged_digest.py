"""Nobody should be able to work out two sets of particles that have one digest."""

import h5py

from support.known_issue import known_issue
from support.program import driftwell, json_lines

POSITION_UNIT, VELOCITY_UNIT = 2 ** -15, 2 ** -37
# Two values of x and vx on that grid. They are about 19 kpc and 6 km/s, and 108 kpc and 1.6 km/s.
COLLISION = (607605, 824224373319), (3555170, 222235615998)


def test_two_worlds_that_differ_in_one_particle_have_different_digests(tmp_path):
    def digest_with(x, vx):
        given, written = tmp_path / f"{x}-in.hdf5", tmp_path / f"{x}-out.hdf5"
        driftwell("evolve", "--ic", "plummer:n=50", "--physics-version", 10, "--steps", 0, "--out", given)
        with h5py.File(given, "r+") as file:
            file["PartType1/Coordinates"][0] = x * POSITION_UNIT, 1000, 0  # So far out, x does not change the grid.
            file["PartType1/Velocities"][0, 0] = vx * VELOCITY_UNIT
        done = driftwell("evolve", "--ic", given, "--physics-version", 10, "--softening", 2, "--dt", 0.001,
                         "--steps", 0, "--out", written, "--json")
        with h5py.File(written) as file:
            grid = file["Driftwell"].attrs
            assert grid["PositionOrigin"][0] == 0
            assert (grid["PositionUnit"], grid["VelocityUnit"]) == (POSITION_UNIT, VELOCITY_UNIT)
        return json_lines(done.stdout)[0]["digest"]

    first, second = (digest_with(*values) for values in COLLISION)
    with known_issue("digest-is-not-cryptographic"):
        assert first != second
