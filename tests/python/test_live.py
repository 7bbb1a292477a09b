"""The Python package, its guide and its example, against live pools."""

import http.client
import json
import multiprocessing
import os
import re
import socket
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

import driftwell
from support import program
from support.cloud import cloud
from support.pool import Pool
from support.snapshots import read_hdf5, write_hdf5

ROOT = Path(__file__).resolve().parents[2]
IC = "merger:n=2e4,seed=23"
STEPS = 6


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    flags = "--ic", IC, "--steps", STEPS, "--stay", "--keep-every", 2, "--snapshot-every", STEPS
    with Pool(tmp_path_factory.mktemp("python") / "run", *flags) as started:
        started.wait_for_step(STEPS)
        yield started


@pytest.fixture(scope="module")
def run(pool):
    connected = driftwell.connect(pool.servers[0].url, pool.token)
    program.wait_until(lambda: connected.record()["step"] == STEPS, "the last step to be the latest")
    return connected


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    path = tmp_path_factory.mktemp("world") / "last.hdf5"
    program.driftwell("evolve", "--ic", IC, "--steps", STEPS, "--threads", 2, "--out", path)
    return read_hdf5(path)


def test_selections_give_the_right_particles(run, world, tmp_path):
    centre = np.array([-11.5, -3, 0.25])
    for selection, chosen in [
        (dict(sphere=(centre, 9), types=2), (((world.position - centre) ** 2).sum(axis=1) <= 81) & (world.type == 2)),
        (dict(box=(centre - 5, centre + 5)), (abs(world.position - centre) < 5).all(axis=1)),
        (dict(ids=world.id[::2]), world.id % 2 == world.id[0] % 2),
        (dict(ids=[2**64 - 1, 17]), world.id == 17),
    ]:
        found = run.particles(**selection)
        assert found.step == run.save(tmp_path / "saved.hdf5", **selection) == STEPS
        np.testing.assert_array_equal(found.coordinates, world.position[chosen])
        np.testing.assert_array_equal(read_hdf5(tmp_path / "saved.hdf5").id, world.id[chosen])


def test_reductions_and_their_units(run, world):
    radius = np.linalg.norm(world.position, axis=1)
    sums, shells = run.sums(), run.profile((0, 0, 0), 80, bins=8)
    assert (sums.count, sums.mass) == (len(world), pytest.approx(world.mass.sum()))
    np.testing.assert_array_equal(shells.count, np.histogram(radius, shells.edges)[0])

    speeds = run.histogram("vx", (-400, 400), xbins=10)
    np.testing.assert_array_equal(speeds.count, np.histogram(world.velocity[:, 0], 10, (-400, 400))[0])

    seen = run.projection(centre=(0, 0, 0), width=100, pixels=(20, 10), weight="count")
    counts = np.histogram2d(world.position[:, 1], world.position[:, 0], (10, 20), [(-25, 25), (-50, 50)])[0]
    np.testing.assert_allclose(seen.density, counts / 25)

    assert (speeds.units["x_edges"], seen.units["density"]) == ("km/s", "1/kpc**2")
    assert shells.units["density"] == "(1e10*Msun)/kpc**3"
    assert "count: 20000\n" in repr(sums)


def test_a_frame_is_the_same_whether_a_cut_or_a_box_selects_its_particles(run):
    by_box = run.frame(10, types=[2, 3], box=(0, -1e9, -1e9, 1e9, 1e9, 1e9))
    by_cut = run.frame(10, types=[2, 3], cut={"x": (0, None)})
    for name, value in by_box.items():
        np.testing.assert_allclose(by_cut[name], value, atol=0.01, rtol=0.01)


def test_ids_as_text_and_infinite_limits(run):
    assert list(run.particles(ids="4,8,15").ids) == [4, 8, 15]
    for ids in b"4,8", bytearray(b"4 8"), np.array([b"4", b"8"]):
        assert list(run.particles(ids=ids).ids) == [4, 8]
    assert list(run.tracks(b"4,8", steps=b"2").steps) == [2]
    assert run.sums(cut={"r": (np.inf, None)}).count == run.sums(cut={"x": (None, -np.inf)}).count == 0


def test_verify_refuses_two_digests_for_one_step(run, tmp_path):
    record = run.provenance()
    record["digests"].insert(3, [3, "0" * 32])
    (tmp_path / "record.json").write_text(json.dumps(record))
    assert "two digests" in program.driftwell("verify", tmp_path / "record.json", check=False).stderr


def test_the_command_line_drops_no_parameter(pool):
    done = program.driftwell("query", "--from", pool.dir, "sums", "cut=z:-1:1", "cut=x:0:", check=False)
    assert done.returncode == 2 and "twice" in done.stderr


def test_the_run_as_a_whole(run, world, tmp_path):
    assert run.kept_steps()[-3:] == [2, 4, 6]
    assert run.history().step.tolist() == list(range(1, STEPS + 1))
    np.testing.assert_array_equal(run.tracks(world.id[:5], first=3).coordinates[-1], world.position[:5])
    assert len(run.at(2).force_check(ids=world.id[:5]).exact) == 5

    program.wait_until(lambda: not run._get("snapshots")["pending"], "the snapshots")
    files = run.download([entry for entry in run.snapshots() if f"0{STEPS}." in entry["name"]], tmp_path)
    np.testing.assert_array_equal(read_hdf5(*files).position, world.position)


def test_gas_in_other_units_opens_in_yt_with_any_fields(tmp_path):
    particles = cloud(600, seed=1)
    particles.type[:300] = 0
    flags = "--softening", 0.1, "--dt", 1e-4, "--G", 1, "--gas-as-collisionless", "--steps", 1, "--servers", 2, "--stay"
    with Pool(tmp_path / "run", "--ic", write_hdf5(tmp_path / "ic.hdf5", particles), *flags) as pool:
        pool.wait_for_step(1)
        run = driftwell.connect(pool.servers[0].url, pool.token)
        for fields in ["coordinates"], "coordinates,ids", ("coordinates", "masses"):
            dataset = run.yt(fields=fields)
            assert len(dataset.all_data()["all", "particle_position_x"]) == 600


def test_a_client_of_http_1_0_gets_a_download_with_its_length(pool, run):
    target = f"/v1/steps/{STEPS}/download"
    connection = http.client.HTTPConnection(pool.servers[0].url.removeprefix("http://"))
    connection._http_vsn, connection._http_vsn_str = 10, "HTTP/1.0"
    connection.request("GET", target, headers={"Authorization": f"Bearer {pool.token}"})
    answer = connection.getresponse()
    assert answer.status == 200 and answer.length == len(pool.request(target).body)
    assert len(answer.read()) == int(answer.headers["Content-Length"])  # The slices come in any order.


def test_a_cutout_away_from_the_origin_is_whole_in_yt(run):
    selection = dict(sphere=(24, 6, 0, 6))
    dataset = run.yt(**selection)  # yt keeps only a weak reference to it.
    data, expected = dataset.all_data(), run.sums(**selection)
    assert len(data["all", "particle_index"]) == expected.count
    assert data["all", "particle_mass"].sum().to_value("Msun") == pytest.approx(expected.mass * 1e10, 1e-3)
    with pytest.raises(driftwell.BadRequest, match="selects none"):
        run.yt(sphere=(1e5, 0, 0, 1))


def test_errors_say_what_to_change(run, pool):
    with pytest.raises(driftwell.BadRequest, match="no parameter 'spere'"):
        run.particles(spere=(0, 0, 0, 1))
    with pytest.raises(driftwell.NotAllowed, match="token"):
        driftwell.connect(pool.servers[0].url, "wrong")


def test_the_movie(run, pool, tmp_path):
    command = [sys.executable, ROOT / "python/examples/movie.py", pool.servers[0].url, tmp_path / "merger.gif"]
    environment = {**os.environ, "DRIFTWELL_TOKEN": pool.token, "PYTHONPATH": ROOT / "python"}
    subprocess.run(command, check=True, env=environment)
    assert Image.open(tmp_path / "merger.gif").n_frames == len(run.kept_steps())


def test_the_guide_on_a_moving_run(start_pool, tmp_path, monkeypatch):
    pool = start_pool("--ic", IC, "--keep-every", 100)
    pool.wait_for_step(101)
    monkeypatch.chdir(tmp_path)
    examples = re.findall(r"```python\n(.*?)```", (ROOT / "docs/using/researchers.md").read_text(), re.DOTALL)
    exec("\n".join(examples), {"URL": pool.servers[0].url, "TOKEN": pool.token})
    assert Image.open("merger.png").getbbox() and Image.open("disc.png").getbbox()


def test_an_analysis_outlives_its_server(start_pool):
    pool = start_pool("--ic", IC, "--servers", 4)
    run = driftwell.connect(pool.servers[0].url, pool.token)
    with run.pin() as pinned:
        before = pinned.particles()
        pool.servers[0].kill()
        np.testing.assert_array_equal(pinned.particles().coordinates, before.coordinates)
    program.wait_until(lambda: run.sums().step > pinned.step + 3, "later steps")


def test_https_needs_the_pools_authority(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay", "--listen", "0.0.0.0:0")
    pool.wait_for_step(1)
    url = re.search(r"https://[^/]+", pool.log.read_text())[0].replace(socket.gethostname(), "127.0.0.1")
    with pytest.raises(driftwell.Unavailable, match="not trusted"):
        driftwell.connect(url, pool.token)
    assert driftwell.connect(url, pool.token, ca=pool.dir / "keys/pool.pem").sums().count == 100


def test_a_run_from_arrays_beside_another(start_pool, reference, tmp_path, monkeypatch):
    monkeypatch.setenv("DRIFTWELL", str(program.BINARY))
    pool = start_pool("--ic", "plummer:n=100", "--name", "first", "--steps", 2, "--stay")
    first = driftwell.connect(pool.servers[0].url, pool.token)
    given = cloud(500, seed=3)
    write_hdf5(tmp_path / "ic.hdf5", given)
    arrays = dict(coordinates=given.position, velocities=given.velocity, masses=given.mass, ids=given.id,
                  types=given.type, pool=pool.dir, softening=[0.05] * 6, dt=1e-3, G=1)
    second = driftwell.submit(**arrays, name="from arrays", steps=5, external=["plummer:mass=1,scale=1"])
    expected = reference(tmp_path / "ic.hdf5", 5, "--softening", 0.05, "--dt", 1e-3, "--G", 1,
                         "--external", "plummer:mass=1,scale=1")
    assert second.wait().record()["digest"] == expected[5]

    assert (first.name, first.sums().count) == ("first", 100)
    assert [entry["name"] for entry in first.runs()] == ["first", "from arrays"]
    assert first.open("from arrays").id == driftwell.connect(pool.servers[1].url, pool.token).id == second.id
    with pytest.raises(driftwell.DriftwellError, match="finished at step 2"):
        first.wait(3)
    for mistake, message in [(dict(masses=[1, 2]), "shape"), (dict(ids=np.ones(500, int)), "duplicate"),
                             (dict(types=6), "0 to 5"), (dict(name="first"), "already"), (dict(step=5), "--step")]:
        with pytest.raises(driftwell.BadRequest, match=message):
            driftwell.submit(**{**arrays, **mistake})

    driftwell.submit(**arrays, name="first", run="first", replace=True, steps=1).wait()
    program.wait_until(lambda: first.id not in [entry["id"] for entry in first.runs()], "the deletion")
    with pytest.raises(driftwell.NotFound):
        first.sums()


def test_forked_workers_get_their_own_answers(run):
    def work(step):
        for radius, count in expected[step].items():
            answer = run.at(step).sums(sphere=(0, 0, 0, radius))
            assert (answer.step, answer.count) == (step, count)

    def work_as_a_child(step):
        assert run._servers.pool._session() is not inherited[0]  # Sharing it would mix up answers only by chance.
        work(step)

    def start_workers():
        run.sums()  # Each thread has a connection of its own, and the children must inherit an open one.
        inherited.append(run._servers.pool._session())
        for worker in workers:
            worker.start()

    expected = {step: {radius: run.at(step).sums(sphere=(0, 0, 0, radius)).count for radius in range(10, 200, 10)}
                for step in range(0, STEPS + 1, 2)}
    inherited = []
    workers = [multiprocessing.get_context("fork").Process(target=work_as_a_child, args=[step], daemon=True)
               for step in expected]
    # In Python 3.11.2, a child fails at its exit if it was forked by a thread that `threading` did not start, and
    # pytest-xdist may run this test on such a thread.
    starter = threading.Thread(target=start_workers)
    starter.start()
    starter.join()
    for worker in workers:
        worker.join(program.TIMEOUT_S)
    assert [worker.exitcode for worker in workers] == [0] * len(workers)
    work(0)


def test_a_frame_is_of_one_step_though_another_thread_sees_a_later_one(run, monkeypatch):
    early = run.at(2)
    expected, peak = early.frame(10, types=[2, 3]), early.centres(count=1, types=[2, 3])
    monkeypatch.setattr(run, "centres", lambda **_: peak)  # As if `latest` had moved on since this answer.
    found = run.frame(10, types=[2, 3])
    assert all((found[key] == expected[key]).all() for key in expected)
