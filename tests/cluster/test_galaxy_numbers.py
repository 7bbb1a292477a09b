"""Whether IDs number galaxies is decided once for an input, and its run and its snapshots record that."""

import h5py
import numpy as np
import pytest

import driftwell as client
from support.program import driftwell
from support.queries import fetch
from support.snapshots import Snapshot, write_hdf5
from support.spheres import plummer
from support.workloads import Workload

PHYSICS = "--softening", 0.2, "--dt", 2e-4, "--G", Workload.G


def connect(pool):
    return client.connect(pool.servers[0].url, pool.token, progress=False)


def dwarf(ids):
    positions, velocities, masses = plummer(np.random.default_rng(1), len(ids), 0.3, 6)
    world = Snapshot.of(positions, velocities * Workload.G**0.5, masses)
    world.id = np.sort(np.array(ids, dtype=np.uint64))
    return world


def last_galaxy_in(path):
    with h5py.File(path) as file:
        return file["Driftwell"].attrs["LastGalaxy"]


def test_a_galaxy_with_random_ids_stays_one_through_an_export(start_pool, tmp_path):
    ic = write_hdf5(tmp_path / "dwarf.hdf5", dwarf(np.random.default_rng(1).integers(1, 2**63, 500, dtype="u8")))
    pool = start_pool("--ic", f"encounter:1.n=8000,2.file={ic},2.x=12,2.vy=200", *PHYSICS, "--steps", 0, "--stay")
    step = connect(pool).wait(0)
    (tmp_path / "step.hdf5").write_bytes(fetch(pool, "steps/0/particles", format="hdf5").body)
    again = connect(start_pool("--ic", tmp_path / "step.hdf5", "--steps", 0, "--stay", name="again")).wait(0)
    for one in step, again:
        assert one.groups().masses[1:] == pytest.approx([0.3], rel=0.05)
        assert len(one.centres().centres) == 2


@pytest.mark.parametrize("offset", [10**13, 2**48])
def test_the_offsets_of_components_are_no_galaxies(offset, start_pool, tmp_path):
    """One sphere has its inner half and its outer half numbered from different offsets."""
    world = dwarf(range(1, 2001))
    world.id[np.argsort(np.linalg.norm(world.position, axis=1))] += np.repeat(np.uint64([offset, 2 * offset]), 1000)
    world.position[world.id > 2 * offset] += 3
    ic = write_hdf5(tmp_path / "ic.hdf5", world)
    groups = connect(start_pool("--ic", ic, *PHYSICS, "--steps", 0, "--stay")).wait(0).groups()
    assert groups.ids.tolist() == [1] and len(groups.absent_ids) == 0


@pytest.mark.parametrize("firsts, last, note", [
    ([1, 101], 0, None), ([2**40 + 1, 2**41 + 5000], 2, "are taken to number galaxies up to 2"),
    ([2 * 10**12, 4 * 10**12], 0, "are not taken"), ([2**48, 2**49], 0, "are not taken")])
def test_the_decision_on_a_file_is_printed_and_recorded(firsts, last, note, tmp_path):
    ic = write_hdf5(tmp_path / "ic.hdf5", dwarf([first + k for first in firsts for k in range(100)]))
    first = driftwell("evolve", "--ic", ic, *PHYSICS, "--steps", 0, "--out", tmp_path / "first.hdf5")
    second = driftwell("evolve", "--ic", tmp_path / "first.hdf5", "--steps", 0, "--out", tmp_path / "second.hdf5")
    assert last_galaxy_in(tmp_path / "first.hdf5") == last_galaxy_in(tmp_path / "second.hdf5") == last
    assert note in first.stderr if note else "number galaxies" not in first.stderr
    assert "number galaxies" not in second.stderr


@pytest.mark.parametrize("edit, last", [("older release", 2), ("other IDs", 0)])
def test_an_export_without_a_true_record_is_judged_by_its_ids(edit, last, tmp_path):
    driftwell("evolve", "--ic", "encounter:n=1000", "--steps", 0, "--out", tmp_path / "first.hdf5")
    assert last_galaxy_in(tmp_path / "first.hdf5") == 2
    with h5py.File(tmp_path / "first.hdf5", "r+") as file:
        if edit == "older release":
            del file["Driftwell"].attrs["LastGalaxy"]
        file["PartType1/ParticleIDs"][:] += np.uint64(10**11 if edit == "older release" else 10**13)
    driftwell("evolve", "--ic", tmp_path / "first.hdf5", "--steps", 0, "--out", tmp_path / "second.hdf5")
    assert last_galaxy_in(tmp_path / "second.hdf5") == last
