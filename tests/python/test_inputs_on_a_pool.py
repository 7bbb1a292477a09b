"""A pool keeps an input's units, masses and box on every path by which particles enter or leave it."""

import h5py
import numpy as np
import pytest
import unyt

import driftwell
from driftwell.quantities import in_run_units
from support import program
from support.runs import Runs
from support.snapshots import count_in_yt_sphere, write_hdf5
from support.workloads import blob


def test_an_input_that_needs_every_flag(start_pool, tmp_path):
    snapshot, centre = blob(np.random.default_rng(1), 2000, centre=5e4), [5e4] * 3
    snapshot.velocity[1000:] = 0
    ic = write_hdf5(tmp_path / "in.hdf5", snapshot, time=0.5)
    with h5py.File(ic, "r+") as file:
        file["Header"].attrs.update(Redshift=1.0, BoxSize=1e5, HubbleParam=0.5, MassTable=[0, 0.25, 0, 0, 0, 0])
    physics = "--ic", ic, "--softening", 0.5, "--dt", 1e-6, "--G", 43007.1, "--steps", 2
    flags = {"--cosmological-as-isolated", "--accept-zero-rows", "--masses-from=header"}
    pool = start_pool(*physics, *flags, "--name", "a", "--snapshot-every", 2, "--stay")
    runs = Runs(pool)
    runs.wait_for("a")
    for flag in flags:
        done = runs.operate("submit", *physics, *flags - {flag}, check=False)
        assert done.returncode == 2 and flag.partition("=")[0] in done.stderr
    done = runs.operate("submit", "--branch", 2, "--name", "b", "--G", 86000, check=False)
    assert done.returncode == 2 and "--unit-velocity" in done.stderr
    for name, more in ("b", []), ("c", ["--new-grid"]):
        runs.operate("submit", "--branch", 2, "--run", "a", "--name", name, "--steps", 3, *more)
        runs.wait_for(name)
        runs.export(tmp_path / f"{name}.hdf5", "--run", name)

    run = driftwell.connect(pool.servers[0].url, pool.token, run="a", progress=False)
    run.at(2).save(tmp_path / "cutout.hdf5", sphere=(*centre, 30))
    files = program.wait_until(lambda: [file for file in run.snapshots() if "000002" in file["name"]], "the snapshot")
    run.download(files, tmp_path)
    inside = (np.linalg.norm(snapshot.position - centre, axis=1) < 20).sum()
    for name in "b", "c", "cutout", "snapshot_000002.0":
        with h5py.File(tmp_path / f"{name}.hdf5") as file:
            assert (file["Header"].attrs["UnitMass_in_g"], file["Header"].attrs["BoxSize"]) == (2 * 1.989e43, 1e5)
            assert set(file["PartType1/Masses"][:]) == {0.25}
        assert count_in_yt_sphere(tmp_path / f"{name}.hdf5", centre, 20) == inside

    program.driftwell("record", "--from", pool.dir, "--run", "c", "--out", tmp_path / "record.json")
    assert "from step 0 to step 3" in program.driftwell("verify", tmp_path / "record.json", "--ic", ic).stdout


def test_submit_converts_arrays_that_carry_units(start_pool, monkeypatch):
    monkeypatch.setenv("DRIFTWELL", str(program.BINARY))
    pool = start_pool("--ic", "plummer:n=200", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    given = driftwell.connect(pool.servers[0].url, pool.token).at(0).particles()
    arrays = (given.quantity("coordinates").to("pc"), given.quantity("velocities").to("m/s"),
              given.quantity("masses").to("Msun"), given.ids)
    settings = dict(pool=pool.dir, softening=200 * unyt.pc, dt=1e-4, steps=0)
    found = driftwell.submit(*arrays, G=43007.1, time=977.8 * unyt.Myr, **settings).wait(0).particles()
    assert found.units == given.units and found.time == pytest.approx(1, rel=1e-4)
    for name, error in ("coordinates", 1e-4), ("velocities", 1e-4), ("masses", 1e-12):
        assert found[name][np.argsort(found.ids)] == pytest.approx(given[name][np.argsort(given.ids)], abs=error)
    with pytest.raises(driftwell.BadRequest, match="43007"):
        driftwell.submit(*arrays, G=1, **settings)


def test_which_units_a_submission_gets():
    sun = unyt.Unit("Msun")
    arrays = dict(coordinates=[[1 * unyt.kpc, 500 * unyt.pc, 0]], velocities=np.ones((1, 3)), masses=2e10 * sun)
    own = in_run_units(dict(arrays, G=4.301e-6))
    assert (own["coordinates"], own["masses"]) == ([[1, 0.5, 0]], 2e10)
    assert in_run_units(dict(arrays, G=unyt.G))["G"] == pytest.approx(43007.1, rel=1e-3)
    assert in_run_units(dict(arrays, G=4.3, unit_mass=1e6 * sun))["masses"] == pytest.approx(2e4)
    assert in_run_units(dict(arrays, G=unyt.G, unit_mass=sun))["masses"] == 2e10
    assert in_run_units(dict(arrays, masses=unyt.unyt_array([3.0])))["masses"] == 3
    with pytest.raises(driftwell.BadRequest, match="masses has the unit 'kpc'"):
        in_run_units(dict(arrays, masses=1 * unyt.kpc))
