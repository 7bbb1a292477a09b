"""Every kind of query, against NumPy on the snapshot that `evolve` writes of the same step."""

import io
import json

import h5py
import numpy as np
import pytest
from PIL import Image

from support.pool import Pool
from support.program import driftwell, wait_until
from support.queries import arrays, as_snapshot, assert_same, fetch, within
from support.signing import signed_request
from support.snapshots import read_hdf5

IC = "merger:n=3e4,seed=11"
STEPS = 4


def evolved(folder, steps, ic=IC):
    driftwell("evolve", "--ic", ic, "--steps", steps, "--threads", 2, "--out", folder / f"{steps}.hdf5")
    return read_hdf5(folder / f"{steps}.hdf5")


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    flags = "--ic", IC, "--steps", STEPS, "--stay", "--keep-every", 2, "--snapshot-every", STEPS
    with Pool(tmp_path_factory.mktemp("queries") / "run", *flags) as started:
        started.wait_for_step(STEPS)
        for server in started.servers:
            fetch(started, f"steps/{STEPS}", server)
        yield started


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return evolved(tmp_path_factory.mktemp("world"), STEPS)


@pytest.fixture(scope="module")
def core(world):
    """The middle of one galaxy's bulge."""
    bulges = world[world.type == 3].position
    return np.median(bulges[bulges[:, 0] > bulges[:, 0].mean()], axis=0)


@pytest.mark.parametrize("radius", [0, 3, 40, 1e30])
def test_a_sphere_in_every_format(pool, world, core, radius):
    expected = within(world, core, radius)
    answers = {format: fetch(pool, "steps/latest/particles", server, sphere=[*core, radius], format=format)
               for format, server in zip(["hdf5", "npz", "npy", "json"], pool.servers * 2)}
    assert {answer.headers["Driftwell-Step"] for answer in answers.values()} == {str(STEPS)}
    with h5py.File(io.BytesIO(answers["hdf5"].body)) as file:
        np.testing.assert_array_equal(file["Header"].attrs["NumPart_ThisFile"], expected.counts())
    assert_same(as_snapshot(np.load(io.BytesIO(answers["npz"].body))), expected)
    assert_same(as_snapshot(np.load(io.BytesIO(answers["npy"].body))), expected)
    assert json.loads(answers["json"].body)["coordinates"] == expected.position.tolist()
    if len(expected):
        assert_same(read_hdf5(io.BytesIO(answers["hdf5"].body)), expected)


def test_a_box_holds_its_low_faces_but_not_its_high_ones(pool, world):
    low, high = np.sort(world.position, axis=0)[[5000, 25000]]
    expected = world[((world.position >= low) & (world.position < high)).all(axis=1) & (world.type != 1)]
    found = arrays(pool, "particles", box=[*low, *high], types=[2, 3], fields=["ids", "velocities"])
    np.testing.assert_array_equal(found["ids"], expected.id)
    np.testing.assert_array_equal(found["velocities"], expected.velocity)
    assert "coordinates" not in found


def test_a_subsample_is_the_same_particles_in_every_step(pool, world):
    first, last = (arrays(pool, "particles", step, sample=0.1)["ids"] for step in (0, STEPS))
    np.testing.assert_array_equal(first, last)
    assert abs(len(first) / len(world) - 0.1) < 0.01
    assert set(arrays(pool, "particles", sample=0.01)["ids"]) < set(first)


def test_ids_and_their_tracks(pool, world, tmp_path):
    chosen = world[::7]
    body = json.dumps([*chosen.id[::-1].tolist(), 2**63 + 5, int(chosen.id[0])]).encode()
    assert_same(as_snapshot(arrays(pool, "particles", body=body)), chosen)

    tracks = json.loads(fetch(pool, "tracks", ids=chosen.id[:50]).body)
    assert tracks["steps"][-2:] == [2, STEPS]
    assert tracks["ids"] == chosen.id[:50].tolist()
    assert tracks["coordinates"][-2] == evolved(tmp_path, 2)[::7][:50].position.tolist()
    assert tracks["velocities"][-1] == chosen[:50].velocity.tolist()


def test_sums(pool, world, core):
    part = within(world, core, 20)
    mass, offset, velocity = part.mass[:, None], part.position - core, part.velocity - [10, 0, 0]
    sums = arrays(pool, "sums", sphere=[*core, 20], centre=core, velocity=[10, 0, 0])
    np.testing.assert_array_equal(sums["type_counts"], part.counts())
    expected = dict(count=len(part), mass=mass.sum(), centre_of_mass=(mass * part.position).sum(0) / mass.sum(),
                    mean_velocity=(mass * part.velocity).sum(0) / mass.sum(), momentum=(mass * velocity).sum(0),
                    angular_momentum=(mass * np.cross(offset, velocity)).sum(0),
                    kinetic_energy=(mass * velocity**2).sum() / 2)
    for name, value in expected.items():
        np.testing.assert_allclose(sums[name], value, rtol=1e-10, err_msg=name)


@pytest.mark.parametrize("scale, spacing", [("log", np.geomspace), ("linear", np.linspace)])
def test_a_profile(pool, world, core, scale, spacing):
    profile = arrays(pool, "profile", centre=core, rmin=0.5, rmax=60, bins=12, scale=scale, kinematics="true")
    edges = spacing(0.5, 60, 13)
    radius = np.linalg.norm(world.position - core, axis=1)
    outward = ((world.position - core) * world.velocity).sum(axis=1) / radius
    mass, first, second = (np.histogram(radius, edges, weights=world.mass * outward**k)[0] for k in range(3))
    np.testing.assert_allclose(profile["edges"], edges, rtol=1e-12)
    np.testing.assert_array_equal(profile["count"], np.histogram(radius, edges)[0])
    np.testing.assert_allclose(profile["density"], mass / np.diff(4 / 3 * np.pi * edges**3), rtol=1e-9)
    np.testing.assert_allclose(profile["radial_velocity"], first / mass, rtol=1e-7)
    np.testing.assert_allclose(profile["radial_dispersion"], np.sqrt(second / mass - (first / mass) ** 2), rtol=1e-7)


def test_a_phase_space_histogram(pool, world, core):
    parameters = dict(centre=core, x="r", xrange=[0.1, 200], xscale="log", xbins=20,
                      y="vz", yrange=[-300, 300], ybins=30)
    found = arrays(pool, "histogram", **parameters)
    values = np.linalg.norm(world.position - core, axis=1), world.velocity[:, 2]
    edges = np.geomspace(0.1, 200, 21), np.linspace(-300, 300, 31)
    np.testing.assert_array_equal(found["count"], np.histogram2d(*values, edges)[0])
    np.testing.assert_allclose(found["mass"], np.histogram2d(*values, edges, weights=world.mass)[0], rtol=1e-12)
    picture = fetch(pool, "steps/latest/histogram", format="png", **parameters).body
    assert Image.open(io.BytesIO(picture)).size == (20, 30)


@pytest.mark.parametrize("axis, right, up", [("x", [0, 1, 0], [0, 0, 1]), ("y", [1, 0, 0], [0, 0, 1]),
                                             ("z", [1, 0, 0], [0, 1, 0]), ([0, -3, 4], [1, 0, 0], [0, 0.8, 0.6])])
def test_a_projection(pool, world, core, axis, right, up):
    view = dict(axis=axis, centre=core, width=80, pixels=[64, 32], types=[2, 3])
    stars = world[world.type != 1]
    offset = stars.position - core
    mass = np.histogram2d(offset @ up, offset @ right, [32, 64], [[-20, 20], [-40, 40]], weights=stars.mass)[0]
    np.testing.assert_allclose(arrays(pool, "projection", **view)["density"], mass / 1.25**2, rtol=1e-10)
    picture = np.array(Image.open(io.BytesIO(fetch(pool, "steps/latest/projection", **view).body)))
    np.testing.assert_array_equal(picture[::-1] > 0, mass > 0)


def test_a_projection_frames_itself(pool, world):
    found = arrays(pool, "projection", weight="count")
    assert 0.8 < found["density"].sum() * (found["width"] / 512) ** 2 / len(world) < 1


def test_a_picture_that_need_not_be_exact_says_whether_it_is(pool, core):
    def project(**parameters):
        return fetch(pool, f"steps/{STEPS}/projection", centre=list(core), format="npz", **parameters)

    def table(answer):
        return np.load(io.BytesIO(answer.body))

    rough = project(width=80, pixels=16, exact="false")
    assert float(rough.headers["Driftwell-Sample"]) == table(rough)["sample"] == 1 / 64
    sampled = table(project(width=80, pixels=16, sample=1 / 64))["density"]
    np.testing.assert_array_equal(table(rough)["density"], 64 * sampled)
    # The sample is too small for many pixels, and for a view that holds few particles.
    for view in dict(width=80, pixels=64), dict(width=0.2, pixels=16):
        exact, fallen_back = project(**view), project(**view, exact="false")
        assert "Driftwell-Sample" not in exact.headers and "Driftwell-Sample" not in fallen_back.headers
        assert table(fallen_back)["sample"] == 1
        np.testing.assert_array_equal(table(fallen_back)["density"], table(exact)["density"])


def test_the_densest_centres_are_the_two_galaxies(pool, world, core):
    centres = arrays(pool, "centres")["centres"]
    distances = np.sort(np.linalg.norm(centres - core, axis=1))
    assert distances[0] < 0.5 and distances[1] > 10
    assert all(len(within(world, centre, 2)) > 0.7 * len(within(world, core, 2)) for centre in centres)


def test_the_force_check(pool):
    check = arrays(pool, "force-check", 2, count=300)
    assert 200 < len(check["ids"]) < 400
    assert 0 < check["median_error"] < 1e-3
    assert (check["potential"] < 0).all()


def test_potentials_are_those_of_an_export_with_forces(pool, core, tmp_path):
    driftwell("export", "--from", pool.dir, "--step", 2, "--forces", "--out", tmp_path / "forces.hdf5")
    expected = within(read_hdf5(tmp_path / "forces.hdf5"), core, 10)
    found = arrays(pool, "particles", 2, sphere=[*core, 10], fields="potential")["potential"]
    np.testing.assert_allclose(found, expected.potential, rtol=3e-3)
    answer = fetch(pool, "steps/2/particles", sphere=[*core, 10], types=3, fields="ids,potential")
    with h5py.File(io.BytesIO(answer.body)) as file:
        np.testing.assert_allclose(file["PartType3/Potential"], expected.potential[expected.type == 3], rtol=3e-3)


def test_status_history_and_the_list_of_steps(pool):
    status = pool.status()
    assert (status["step"], status["n"], status["digest"]) == (STEPS, 30000, pool.digests[-1])
    assert status["leader"] in {server["name"] for server in status["servers"]} == {s.name for s in pool.servers}
    commits = json.loads(fetch(pool, "history", **{"from": 1}).body)["commits"]
    printed = [(line["digest"], line["energy"]) for line in pool.lines[1:]]
    assert [(commit["digest"], commit["energy"]) for commit in commits] == printed
    assert [commit["step"] for commit in json.loads(fetch(pool, "history", points=3).body)["commits"]] == [0, 2, 4]
    fetch(pool, "steps/3/pin", body=b"", seconds=100)
    wait_until(lambda: any(kept["step"] == 3 and kept["pinned"]
                           for kept in json.loads(fetch(pool, "steps").body)["kept"]), "the pin to be listed")


def test_a_scheduled_snapshot_is_whole_and_starts_a_run(pool, world, tmp_path):
    wait_until(lambda: not json.loads(fetch(pool, "snapshots").body)["pending"], "the snapshots")
    names = [file["name"] for file in json.loads(fetch(pool, "snapshots").body)["files"]]
    paths = [tmp_path / name for name in names if name.startswith(f"snapshot_{STEPS:06}.")]
    for path in paths:
        path.write_bytes(fetch(pool, f"snapshots/{path.name}").body)
    assert_same(read_hdf5(*paths), world)
    done = driftwell("evolve", "--ic", paths[0], "--steps", 0, "--out", tmp_path / "again.hdf5", "--json")
    assert json.loads(done.stdout)["digest"] == pool.digests[-1]


def test_the_command_line(pool, world, core, tmp_path):
    sphere = "sphere={},{},{},5".format(*core)
    driftwell("query", "--from", pool.dir, "particles", sphere, "--out", tmp_path / "core.hdf5")
    assert_same(read_hdf5(tmp_path / "core.hdf5"), within(world, core, 5))
    remote = dict(env={"DRIFTWELL_TOKEN": pool.token})
    sums = driftwell("query", "--from", pool.servers[1].url, "sums", "--step", 2, **remote).stdout
    assert json.loads(sums)["step"] == 2
    refused = driftwell("query", "--from", pool.dir, "particles", "sphere=1", "--out", tmp_path / "no.npz", check=False)
    assert refused.returncode == 2 and "x,y,z,r" in refused.stderr and not list(tmp_path.glob("no.*"))


@pytest.mark.parametrize("path, status, advice", [
    ("steps/99/particles", 404, "not been committed"),
    ("steps/-1/particles", 400, "latest"),
    ("steps/latest/particles?sphere=1,2,3", 400, "x,y,z,r"),
    ("steps/latest/particles?sphere=0,0,0,nan", 400, "finite"),
    ("steps/latest/particles?sphere=0,0,0,-1", 400, "negative"),
    ("steps/latest/particles?shpere=0,0,0,1", 400, "sphere"),
    ("steps/latest/particles?format=csv", 400, "hdf5"),
    ("steps/latest/particles?types=6", 400, "0 to 5"),
    ("steps/latest/particles?fields=%ff", 400, "coordinates"),
    ("steps/latest/projection?pixels=100000", 400, "2048"),
    ("steps/latest/projection?axis=0,0,0", 400, "direction"),
    ("steps/latest/profile?rmin=5&rmax=1", 400, "rise"),
    ("steps/latest/histogram?x=r", 400, "range"),
    ("steps/latest/histogram?x=r&xrange=0,1e-320", 400, "rise"),
    (f"steps/{STEPS}/force-check", 404, f"read from the next one, but step {STEPS + 1}"),
    ("snapshots/..%2F..%2Ftoken", 404, "no such"),
    ("tracks", 400, "ids"),
])
def test_a_bad_request_says_what_to_change(pool, path, status, advice):
    answer = pool.request(f"/v1/{path}")
    assert answer.status == status and advice in json.loads(answer.body)["error"]


def test_openapi_lists_the_type_and_the_headers_of_each_answer(pool):
    paths = json.loads(fetch(pool, "openapi.json").body)["paths"]
    needed = {"profile": dict(rmax=1), "histogram": dict(x="r", xrange=[0, 1], y="r", yrange=[0, 1], format="png"),
              "tracks": dict(ids=1), "rotation-curve": dict(rmax=1), "field": dict(points=[1, 2, 3]),
              "expansion": dict(scale=1), "shape": dict(rmax=1), "pattern-speed": dict(rmax=1)}
    series = json.loads(pool.request("/v1/series?query=sums&to=0", method="POST").body)["id"]
    for path, methods in paths.items():
        if "get" in methods and path.startswith("/v1/") and "{name}" not in path:
            route = path.removeprefix("/v1/").format(step=2, run="run-1", id=series)
            if route == "admin/trust-order":  # No token will do.
                answer = signed_request(pool.dir, pool.servers[0].url + path)
                assert answer.status == 200
            else:
                answer = fetch(pool, route, **needed.get(path.split("/")[-1], {}))
            described = methods["get"]["responses"]["200"]
            assert answer.headers["Content-Type"] in described["content"], path
            assert {name for name in answer.headers if name.startswith("Driftwell-")} <= {*described.get("headers", ())}


def test_openapi_lists_the_parameters_that_each_query_takes(pool):
    document = json.loads(fetch(pool, "openapi.json").body)
    needed = {"profile": "rmax=1&", "rotation-curve": "rmax=1&", "histogram": "x=r&xrange=0,1&y=r&yrange=0,1&",
              "field": "points=1,2,3&", "expansion": "scale=1&", "shape": "rmax=1&", "pattern-speed": "rmax=1&"}
    for path, methods in document["paths"].items():
        common = methods.pop("parameters", [])
        for method, operation in methods.items():
            parameters = [document["components"]["parameters"][p["$ref"].split("/")[-1]] if "$ref" in p else p
                          for p in operation.get("parameters", common)]
            if path.endswith("/series"):
                continue  # It also takes the parameters of whichever query it repeats.
            if described := {p["name"] for p in parameters if p["in"] == "query"}:
                url = f"{path.format(step='latest', run='run-1', id=0)}?{needed.get(path.split('/')[-1], '')}unknown=1"
                body = b"1,2,3" if "requestBody" in operation else None
                error = json.loads(pool.request(url, method=method.upper(), body=body).body)["error"]
                assert set(error.partition("there are: ")[2].split(", ")) == described, path


def test_the_same_bytes_from_any_number_of_servers(pool, start_pool, core):
    other = start_pool("--ic", IC, "--steps", STEPS, "--stay", "--servers", 5, "--balance", "scrambled")
    other.wait_for_step(STEPS)
    for kind, parameters in dict(sums={}, centres={}, projection={}, particles=dict(sphere=[*core, 9], format="npz"),
                                 profile=dict(centre=core, rmax=99, kinematics="true"),
                                 histogram=dict(x="speed", xrange=[0, 500])).items():
        assert len({fetch(each, f"steps/{STEPS}/{kind}", **parameters).body for each in (pool, other)}) == 1, kind
