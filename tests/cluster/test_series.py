"""A series has the query's own answers, whether it is made live or by a replay, on any split and through faults."""

import json
import shutil

import numpy as np
import pytest

import driftwell as client
from support.program import driftwell, wait_until
from support.queries import fetch, target
from support.runs import Runs
from support.snapshots import read_hdf5

IC, STEPS = "encounter:n=1500,seed=3", 24
QUERIES = [dict(query="sums"),
           dict(query="tracks", ids=[2**40 + 5, 2**41 + 9]),
           dict(query="profile", rmax=50, kinematics="true", follow="galaxy:2", sphere=[0, 0, 0, 30], every=5),
           dict(query="histogram", x="lz", xrange=[-9e4, 9e4], y="energy", yrange=[-3e5, 0], xbins=4, every=11),
           dict(query="projection", pixels=16, format="png", follow="group:1", every=11),
           dict(query="field", points=[1, 2, 3], every=7),
           dict(query="groups", every=11)]


def order(pool, server=None, **parameters):
    answer = wait_until(lambda: (got := pool.request(target("series", **parameters), server, "POST")).status != 503
                        and got, "the order")
    assert answer.status == 202, answer.body
    return json.loads(answer.body)["id"]


def connect(pool, **options):
    return client.connect([server.url for server in pool.servers], pool.token, progress=False, **options)


@pytest.fixture
def past(start_pool):
    """Gives a pool whose run has only its first and its last step left."""

    def start(*flags, steps=STEPS):
        runs = Runs(start_pool("--ic", IC, "--name", "past", "--steps", steps, "--stay", *flags))
        runs.wait_for("past")
        runs.operate("submit", "--ic", "plummer:n=100", "--name", "other", "--steps", 1)
        runs.wait_for("other")
        assert runs.pool.stop() == 0
        runs = Runs(start_pool("--steps", 1, "--stay"))
        runs.operate("delete", "other")
        assert runs.ask("past", "steps/1/sums").status == 410
        return runs.pool

    return start


def test_live_and_replayed_series_have_the_querys_own_bits(past, start_pool, tmp_path):
    live = start_pool("--ic", IC, "--steps", 0, "--keep-every", 1, "--stay", "--servers", 2, name="live")
    ordered = [order(live, to=STEPS, **query) for query in QUERIES]
    early = live.request(f"/v1/series/{ordered[0]}")
    assert (early.status, early.headers["Driftwell-Series"]) == (503, "blocked")
    Runs(live).operate("resume", "--steps", STEPS)
    bodies = [fetch(live, f"series/{one}").body for one in ordered]
    replayed = past("--balance", "scrambled")
    later = [order(replayed, **query) for query in QUERIES]
    for one, body, server in zip(later, bodies, replayed.servers * 3):
        assert fetch(replayed, f"series/{one}", server).body == body

    for query, body in zip(QUERIES, bodies):
        series, own = json.loads(body), {name: query[name] for name in query.keys() - {"query", "every"}}
        assert series["steps"] == list(range(0, STEPS + 1, query.get("every", 1)))
        assert series["times"] == [row["time"] for row in series["rows"]]
        for step, row in zip(series["steps"], [] if "follow" in query else series["rows"]):
            direct = (fetch(live, "tracks", steps=step, **own) if query["query"] == "tracks"
                      else fetch(live, f"steps/{step}/{query['query']}", **own))
            assert row == json.loads(direct.body)

    run = connect(replayed)
    driftwell("evolve", "--ic", IC, "--steps", STEPS, "--snapshot-every", 1, "--out", tmp_path / "step.hdf5")
    worlds = [read_hdf5(path) for path in sorted(tmp_path.glob("step_*.hdf5"))]
    tracks = run.series("tracks", ids=worlds[0].id[::7])
    np.testing.assert_array_equal(tracks.coordinates, [world.position[::7] for world in worlds])
    inner = run.series("sums", 3, 20, 8, follow={"galaxy": 2}, sphere=(1, 0, 0, 20))
    assert (inner.units["followed_centre"], inner.steps.tolist()) == ("kpc", [3, 11, 19])
    for row, step in enumerate(inner.steps):
        nucleus, world = connect(live).at(step).centres(1, galaxy=2), worlds[step]
        near = world[np.linalg.norm(world.position - nucleus.centres[0] - (1, 0, 0), axis=1) <= 20]
        np.testing.assert_allclose(inner.momentum[row], near.mass @ (near.velocity - nucleus.velocities[0]), 1e-9)
    frames = run.series("picture", 1, 3, pixels=32)
    assert frames == [connect(live).at(step).picture(pixels=32) for step in (1, 2, 3)]

    driftwell("query", "--from", replayed.dir, "series", "sums", "sphere=1,0,0,20", "--steps", "3:20:8",
              "--follow", "galaxy=2", "--out", tmp_path / "inner.npz")
    np.testing.assert_array_equal(np.load(tmp_path / "inner.npz")["momentum"], inner.momentum)


@pytest.mark.parametrize("first, last, start, end", [(3, 50, 0, 50), (71, 118, 120, 71)])
def test_one_replay_from_the_nearer_side_serves_all_frames(past, first, last, start, end, tmp_path):
    runs = Runs(past(steps=120))
    tracks = connect(runs.pool).series("tracks", first, last, ids=[2**40 + 5])
    assert {kept["step"] for kept in runs.get("past", "steps")["kept"]} <= {0, end, 120}
    assert runs.ask("past", f"steps/{first + 20}/sums").status == 410, "no other step was replayed for its own sake"
    assert runs.get("past", f"steps/{end}/replay")["from_step"] == start
    driftwell("evolve", "--ic", IC, "--steps", first + 20, "--out", tmp_path / "step.hdf5")
    world = read_hdf5(tmp_path / "step.hdf5")
    np.testing.assert_array_equal(tracks.velocities[20], world.velocity[world.id == 2**40 + 5])


def test_a_series_outlasts_the_loss_of_its_servers_and_of_their_disks(past, start_pool):
    pool = past("--servers", 4, "--labs", 4, steps=150)
    name = order(pool, query="sums")

    def rows_of(server):
        return server.dir / "series" / f"{name}.rows"

    def size_on(server):
        return rows_of(server).stat().st_size if rows_of(server).exists() else 0

    wait_until(lambda: any(map(size_on, pool.servers)), "the first row")
    computer = max(pool.servers, key=size_on)
    computer.kill()
    other = next(server for server in pool.servers if server is not computer)
    whole = fetch(pool, f"series/{name}", other).body
    rows = json.loads(whole)["rows"]
    assert [row["step"] for row in rows] == list(range(151))
    assert rows[77]["momentum"] == connect(pool).at(77).sums().momentum.tolist()
    shutil.rmtree(computer.dir)
    computer.start()
    wait_until(lambda: pool.status(computer), "its return")
    assert fetch(pool, f"series/{name}", computer).body == whole

    pool.kill()
    for server in filter(size_on, pool.servers):
        with open(rows_of(server), "r+b") as file:
            file.seek(size_on(server) * 9 // 10)
            file.write(b"rotten")
    resumed = start_pool("--steps", 150, "--stay", "--servers", 2)
    assert fetch(resumed, f"series/{name}").body == whole


def test_a_keeper_that_has_lost_its_rows_gets_them_back_unasked(start_pool):
    pool = start_pool("--ic", "plummer:n=200", "--steps", 2, "--stay")
    name = order(pool, query="sums")
    wait_until(lambda: b'"whole"' in fetch(pool, "series").body, "the whole series")

    def size_on(server):
        return sum(path.stat().st_size for path in server.dir.glob(f"series/{name}.rows"))

    size = max(map(size_on, pool.servers))
    for keeper in [server for server in pool.servers if size_on(server) == size]:
        keeper.kill()
        shutil.rmtree(keeper.dir / "series")
        keeper.start()
        wait_until(lambda: [size_on(server) for server in pool.servers].count(size) >= 2, "the second copy")


def test_refusals_limits_and_deletion(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "first", "--steps", 2, "--stay"))
    pool = runs.pool
    for status, words, asked in [
            (400, "query must be one of", "query=particles"), (400, "rmax", "query=profile"),
            (400, "no parameter 'evry'", "query=sums&evry=2"), (400, "every", "query=sums&every=0"),
            (400, "greater", "query=sums&from=2&to=1"), (400, "follow", "query=sums&follow=star:1"),
            (400, "leave those out", "query=sums&follow=2&centre=1,2,3"),
            (413, "raise every", f"query=sums&to={2**63 - 1}"),
            (413, "MiB", "query=projection&pixels=1024&to=9999")]:
        answer = runs.ask(None, f"series?{asked}", "POST")
        assert answer.status == status and words in json.loads(answer.body)["error"], answer
    assert [runs.ask(None, f"series/{name}").status for name in ("0123456789abcdef", "x")] == [404, 404]
    run = connect(pool)
    with pytest.raises(client.BadRequest, match="no galaxy 2"):
        run.series("sums", follow=2)
    run.all_series()[0].delete()

    waiting = [run.series("sums", last=last, wait=False) for last in range(3, 19)]
    assert run.series("sums", last=3, wait=False).id == waiting[0].id
    assert runs.ask(None, "series?query=sums&to=99", "POST").status == 429
    with pytest.raises(client.DriftwellError, match="the run ends at step 2"):
        waiting[0].result()
    wait_until(lambda: waiting[0].so_far().steps.tolist() == [0, 1, 2], "the first rows")
    assert runs.get(None, f"series/{waiting[0].id}?step=1") == runs.get(None, "steps/1/sums")
    waiting[1].delete()
    assert {pool.request(f"/v1/series/{waiting[1].id}", server).status for server in pool.servers} == {404}

    token = runs.operate("token", "ada").stdout.strip()
    hers = client.connect(pool.servers[0].url, token).series("sums", last=50, wait=False)
    assert pool.request(f"/v1/series/{waiting[0].id}", method="DELETE", token=token).status == 403
    driftwell("revoke", "token", "ada", "--pool", pool.dir)
    wait_until(lambda: pool.request(f"/v1/series/{hers.id}").status == 404, "her series to end with her token")

    runs.operate("submit", "--ic", "plummer:n=100", "--name", "second", "--steps", 0)
    runs.wait_for("second")
    assert runs.ask(None, f"series/{waiting[0].id}?partial=true").headers["Driftwell-Run"] == "first"
    assert runs.ask("second", f"series/{waiting[0].id}").status == 404
    runs.operate("delete", "first")
    wait_until(lambda: not list(pool.dir.glob("servers/*/series/*.rows")), "the rows to go with their run")
