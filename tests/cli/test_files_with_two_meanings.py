"""Some faulty inputs equal valid ones byte for byte. No reader can refuse them, and the valid ones must run."""

import h5py
import numpy as np
import pytest

N = 100
RNG = np.random.default_rng(1)
X, V, M = RNG.normal(0, 2, (N, 3)), RNG.normal(0, 50, (N, 3)), np.full(N, 1 / N)


def write(path, tables, header=None, stops=None, replaced=None):
    """`tables` has the coordinates, velocities and masses of each type from 1 on. The writer `stops` at these
    rows of some. The masses are then `replaced` by a new table, of which only the given rows are written."""
    with h5py.File(path, "w") as file:
        counts = [0] + [len(masses) for _, _, masses in tables] + [0] * (5 - len(tables))
        file.create_group("Header").attrs.update(
            {"NumPart_ThisFile": counts, "NumPart_Total": counts, "MassTable": np.zeros(6), "Time": 0.0,
             **(header or {})})
        for kind, columns in enumerate(tables, 1):
            ids = np.arange(counts[kind]) + kind * N
            file.create_dataset(f"PartType{kind}/ParticleIDs", data=ids, track_times=False)
            for name, values in zip(("Coordinates", "Velocities", "Masses"), columns):
                rows = (stops or {}).get((kind, name), len(values))
                table = file.create_dataset(f"PartType{kind}/{name}", data=np.zeros_like(values), track_times=False)
                table[:rows] = values[:rows]
    if replaced is not None:
        with h5py.File(path, "r+") as file:
            file.create_dataset("Notes", data=np.ones(N), track_times=False)
            del file["PartType1/Masses"]
            file.create_dataset("PartType1/Masses", (N,), "f8", track_times=False)[:len(replaced)] = replaced
    return path


def assert_equal_and_accepted(faulty, valid, driftwell):
    assert faulty.read_bytes() == valid.read_bytes()
    driftwell("evolve", "--ic", valid, "--softening", 0.1, "--dt", 1e-5, "--G", 43007.1, "--steps", 1,
              "--out", "/dev/null")


@pytest.mark.parametrize("meant, stops, valid", [
    ([(X, np.zeros((N, 3)), M)], {(1, "Masses"): 1}, [(X, np.zeros((N, 3)), np.r_[M[0], np.zeros(N - 1)])]),
    ([(X, V, M)], {(1, name): N - 1 for name in ("Coordinates", "Velocities", "Masses")},
     [(np.r_[X[:-1], [[0, 0, 0]]], np.r_[V[:-1], [[0, 0, 0]]], np.r_[M[:-1], 0])]),
    ([(X, V, M), (-X, V, M)], {(2, "Velocities"): 0}, [(X, V, M), (-X, np.zeros((N, 3)), M)]),
], ids=["tracers round one body", "a probe at the origin", "a cold component"])
def test_a_writer_that_stops_early_can_leave_a_valid_input(meant, stops, valid, driftwell, tmp_path):
    assert_equal_and_accepted(write(tmp_path / "cut.hdf5", meant, stops=stops),
                              write(tmp_path / "valid.hdf5", valid), driftwell)


def test_a_half_written_table_in_the_place_of_a_deleted_one_is_one_with_two_masses(driftwell, tmp_path):
    half = 2 * M[:N // 2]
    assert_equal_and_accepted(write(tmp_path / "cut.hdf5", [(X, V, M)], replaced=half),
                              write(tmp_path / "valid.hdf5", [(X, V, M)], replaced=np.r_[half, M[N // 2:]]), driftwell)


@pytest.mark.parametrize("middle, cosmology", [
    (0, {}),
    (25_000, dict(Redshift=0.0, Omega0=0.3, OmegaLambda=0.7, BoxSize=5e4)),
])
def test_a_cutout_can_be_an_isolated_pair_of_galaxies(middle, cosmology, driftwell, tmp_path):
    sides = np.repeat([[-1, 0, 0], [1, 0, 0]], N // 2, axis=0)
    places, header = middle + 150 * sides + X, {"Time": 1.0, **cosmology}
    hubble_flow, approach = 70 * 150 * sides / 1000, -21 * sides / 2
    assert_equal_and_accepted(write(tmp_path / "cutout.hdf5", [(places, V - hubble_flow, M)], header),
                              write(tmp_path / "pair.hdf5", [(places, V + approach, M)], header), driftwell)
