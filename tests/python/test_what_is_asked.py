"""The package asks what its user meant, and only of servers that may have the token."""

import io
import multiprocessing
import os
import threading
import time

import h5py
import numpy as np
import pytest
import unyt
from tqdm.auto import tqdm

import driftwell
from driftwell import quantities, servers
from support.pool import Answer
from support.runs import Runs
from support.stand_in import json_answer, stand_in

STATUS = json_answer({"servers": []})


def test_the_token_of_an_https_connection_goes_to_no_plain_url():
    asked = []
    with stand_in(lambda target: asked.append(target) or json_answer({})) as plain:
        pool = servers.Servers(["https://pool.example:7403"], "token", None, 1, False)
        with pytest.raises(driftwell.Unavailable, match="does not use https"):
            pool.fetch(io.BytesIO(), "/v1/snapshots/a", server=plain)
    assert not asked


def test_a_redirection_is_not_followed():
    def respond(target):
        if "sums" in target and "moved" not in target:
            return Answer(301, {"Location": "/moved/sums"}, b"")
        return json_answer({"servers": []}, Driftwell_Step=1)

    with stand_in(respond) as url, pytest.raises(driftwell.BadRequest, match="redirects to /moved"):
        driftwell.connect(url, "token").sums(ids=[1, 2, 3])


def test_a_series_of_no_ids_is_refused():
    with stand_in(lambda _: STATUS) as url, pytest.raises(driftwell.BadRequest, match="empty"):
        driftwell.connect(url, "token").series("sums", ids=np.arange(5)[:0])


def test_a_query_about_groups_leaves_a_hung_server_and_waits_for_a_slow_one(monkeypatch):
    for name, seconds in dict(FIRST_SILENCE_S=0.2, CROWDED_S=2, SIGN_OF_LIFE_S=2).items():
        monkeypatch.setattr(servers, name, seconds, raising=False)
    is_over, asked = threading.Event(), []

    def slow(target):
        if "groups" in target:
            asked.append(target)
            time.sleep(1)
        return json_answer("answer")

    with stand_in(lambda _: is_over.wait(40) and STATUS) as hung, stand_in(slow) as sound:
        file, began = io.BytesIO(), time.monotonic()
        servers.Servers([hung, sound], "token", None, 30, False).fetch(file, "/v1/steps/1/groups")
        is_over.set()
    assert file.read() == b'"answer"' and len(asked) == 1 and time.monotonic() - began < 30


def test_potentials_are_waited_for(monkeypatch):
    for name, seconds in dict(FIRST_SILENCE_S=0.2, CATALOGUE_SILENCE_S=3).items():
        monkeypatch.setattr(servers, name, seconds)

    def slow(target):
        time.sleep(4 if "particles" in target else 0)
        return json_answer("answer")

    with stand_in(slow) as url:
        file = io.BytesIO()
        servers.Servers([url], "token", None, 0.5, False).fetch(file, "/v1/steps/1/particles",
                                                                {"fields": ["ids", "potential"]})
    assert file.read() == b'"answer"'


@pytest.mark.parametrize("route", ["field", "rotation-curve", "expansion", "force-check"])
def test_sums_of_gravity_are_waited_for(monkeypatch, route):
    monkeypatch.setattr(servers, "FIRST_SILENCE_S", 0.2)

    def slow(target):
        time.sleep(1 if route in target else 0)
        return json_answer("answer")

    with stand_in(slow) as url:
        file = io.BytesIO()
        servers.Servers([url], "token", None, 0.1, False).fetch(file, f"/v1/steps/1/{route}")
    assert file.read() == b'"answer"'


def test_a_worker_that_ends_within_a_progress_bar_blocks_nobody():
    pool = servers.Servers(["http://127.0.0.1:1"], "token", None, 1, False)

    def die_with_the_lock():
        pool.progress_bar().get_lock().acquire()
        os._exit(0)

    def parent():
        tqdm.set_lock(multiprocessing.RLock())  # Like its usual one, but not shared with the other tests.
        pool.progress_bar().close()
        if os.fork() == 0:
            die_with_the_lock()
        os.wait()
        pool.progress_bar().close()

    process = multiprocessing.get_context("fork").Process(target=parent)
    process.start()
    process.join(20)
    process.kill()
    assert process.exitcode == 0


def test_logarithmic_masses_are_taken_as_masses():
    units = pytest.importorskip("astropy.units")
    table = pytest.importorskip("astropy.table")
    for masses in [3.0, 5.0] * units.dex(units.solMass), table.Column([3.0, 5.0], unit=units.dex(units.solMass)):
        assert quantities.in_run_units({"masses": masses})["masses"] == pytest.approx([1e-7, 1e-5])


def test_a_unit_that_is_not_linear_is_refused():
    class Logarithm:
        def __init__(self, magnitude=1.0):
            self.magnitude, self.unit = magnitude, self

        def __rmul__(self, number):
            return Logarithm(number)

        def to(self, _):
            return 10**self.magnitude

    with pytest.raises(driftwell.BadRequest, match="cannot be converted"):
        quantities.in_run_units({"masses": Logarithm(3.0)})
    with pytest.raises(driftwell.BadRequest, match="masked"):
        quantities.in_run_units({"masses": np.ma.array([1.0, 2.0], mask=[False, True])})


def write_gadget(path, mass, **header):
    counts = np.array([0, 200, 0, 0, 0, 0])
    with h5py.File(path, "w") as file:
        file.create_group("Header").attrs.update(NumPart_ThisFile=counts, NumPart_Total=counts, Time=0.0,
                                                 MassTable=np.zeros(6), NumFilesPerSnapshot=1, **header)
        file["PartType1/Coordinates"], file["PartType1/Velocities"] = np.random.default_rng(1).normal(size=(2, 200, 3))
        file["PartType1/Masses"], file["PartType1/ParticleIDs"] = np.full(200, mass / 200), np.arange(1, 201)
    return path


@pytest.fixture
def pool(start_pool):
    return Runs(start_pool("--ic", "plummer:n=200", "--steps", 1, "--stay")).pool


def test_settings_and_points_with_units_are_converted_to_those_of_the_file(pool, tmp_path):
    usual = dict(pool=pool.dir, dt=1e-4)
    cluster = write_gadget(tmp_path / "cluster.hdf5", 500, UnitLength_in_cm=3.085678e18, UnitMass_in_g=1.989e33,
                           UnitVelocity_in_cm_per_s=1e5)
    step = driftwell.submit(ic=cluster, G=unyt.G, softening=1e-4 * unyt.kpc, steps=1, **usual).wait()
    assert step.sums().quantity("mass").to_value("Msun") == pytest.approx(500, rel=1e-3)
    in_kpc = step.field(unyt.unyt_array([[0.008, 0, 0]], "kpc")).acceleration
    assert in_kpc == pytest.approx(step.field([[8.0, 0, 0]]).acceleration, rel=1e-3)

    halo = write_gadget(tmp_path / "halo.hdf5", 1, HubbleParam=0.7)
    run = driftwell.submit(ic=halo, G=43007.1, softening=0.1, until=0.4 * unyt.Myr, **usual)
    assert run.wait().sums().quantity("mass").to_value("Msun") == pytest.approx(1e10 / 0.7, rel=1e-3)
    assert run.status()["step"] == 3  # A step is 0.14 Myr.
    with pytest.raises(driftwell.BadRequest, match="constant of gravity"):
        driftwell.submit(ic=halo, G=2 * unyt.G, softening=0.1, **usual)


def test_the_notes_about_an_input_reach_the_user(pool, tmp_path, caplog):
    halo = write_gadget(tmp_path / "halo.hdf5", 1, HubbleParam=0.7)
    driftwell.submit(ic=halo, pool=pool.dir, G=43007.1, softening=0.1, dt=1e-4, steps=0)
    assert "Hubble parameter" in caplog.text
    Runs(pool).read("export", "--out", marked := tmp_path / "marked.hdf5")
    with h5py.File(marked, "r+") as file:
        file["Driftwell"].attrs["Doubt"] = "A revoked server has worked on this step."
    with pytest.warns(driftwell.DoubtWarning, match="not sound"):
        driftwell.submit(ic=marked, pool=pool.dir, steps=0)


def test_the_runs_of_a_half_submitted_suite_need_no_server(tmp_path, monkeypatch):
    program = tmp_path / "driftwell"
    program.write_text(f"""#!/bin/sh\ntouch {tmp_path}/dead\necho '{{"id": "00aa", "name": "a"}}'\nexit 1\n""")
    program.chmod(0o755)
    monkeypatch.setenv("DRIFTWELL", str(program))
    with stand_in(lambda _: json_answer({"error": "gone"}, 404) if (tmp_path / "dead").exists() else STATUS) as url:
        with pytest.raises(driftwell.DriftwellError) as failure:
            driftwell.submit(ic="plummer", vary={"seed": [1, 2]}, pool=url, key="key", token="token")
    assert [(run.id, run.name) for run in failure.value.runs] == [("00aa", "a")]


def test_a_varied_column_does_not_lose_its_unit(start_pool, binary, monkeypatch):
    monkeypatch.setenv("DRIFTWELL", str(binary))
    masses = pytest.importorskip("astropy.table").Column([1e10, 2e10], unit="solMass")
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay")
    pool.wait_for_step(1)
    with pytest.raises(driftwell.BadRequest, match="solMass"):
        driftwell.submit(ic="plummer:n=100", pool=pool.dir, steps=0, vary={"mass": masses})


def test_varied_units_and_masked_values_are_refused(start_pool, binary, monkeypatch):
    monkeypatch.setenv("DRIFTWELL", str(binary))
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay")
    pool.wait_for_step(1)
    with pytest.raises(driftwell.BadRequest, match="different units"):
        driftwell.submit(ic="galaxy:n=1000", pool=pool.dir, steps=0, softening=100 * unyt.pc,
                         vary={"unit_length": [3.085678e21, 3.085678e18]})
    with pytest.raises(driftwell.BadRequest, match="masked"):
        driftwell.connect(pool.servers[0].url, pool.token).field(np.ma.array([[1.0, 2, 3]], mask=[[0, 0, 1]]))
    rows = np.ma.masked_greater(np.random.default_rng(0).normal(size=(50, 3)), 2)
    with pytest.raises(driftwell.BadRequest, match="masked"):
        driftwell.submit(list(rows), np.zeros((50, 3)), 1.0, pool=pool.dir, steps=0, softening=0.1, dt=1e-3, G=1)


def test_an_empty_list_is_not_taken_for_a_setting_that_was_left_out():
    assert list(driftwell.submitting._flags({"external": []})) == ["--external=none"]
    with pytest.raises(driftwell.BadRequest, match="empty list"):
        list(driftwell.submitting._flags({"softening": []}))
