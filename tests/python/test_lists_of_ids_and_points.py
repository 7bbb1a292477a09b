"""Lists as other programs save them give the clean list's answer, or a message that names the cause."""

import io
import json

import numpy as np
import pytest

import driftwell as client
from support.pool import Pool
from support.program import driftwell

IDS = [(1 << 40) + 1, (1 << 40) + 2, (1 << 40) + 700]
A, B, C = IDS
POINTS = [[1.5, 2, 3], [4, 5, 6.25]]


def saved(save, values, **options):
    save(file := io.BytesIO(), values, **options)
    return file.getvalue()


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("lists") / "run", "--ic", "encounter:n=2000", "--steps", 0, "--stay",
              "--servers", 2) as started:
        started.wait_for_step(0)
        yield started


@pytest.fixture
def ask(pool, tmp_path):
    """The answers or the messages over HTTP and from the command line, for the query and for its series."""

    def outcomes(query, contents):
        body = contents.encode() if isinstance(contents, str) else contents
        (tmp_path / "list").write_bytes(body)
        direct = pool.request(f"/v1/steps/0/{query}", method="POST", body=body)
        order = pool.request(f"/v1/series?query={query}", method="POST", body=body)
        done = driftwell("query", "--from", pool.dir, query, "--ids", tmp_path / "list", check=False)
        series = driftwell("query", "--from", pool.dir, "series", query, "--ids", tmp_path / "list", check=False)
        if direct.status != 200:
            assert (direct.status, order.status, done.returncode, series.returncode) == (400, 400, 2, 2)
            return [json.loads(direct.body)["error"], json.loads(order.body)["error"], done.stderr, series.stderr]
        assert order.status < 300 and done.returncode == series.returncode == 0
        name = "acceleration" if query == "field" else "centre_of_mass"
        return [json.loads(direct.body)[name], json.loads(done.stdout)[name],
                json.loads(series.stdout)["rows"][0][name]]

    return outcomes


@pytest.fixture(scope="module")
def step(pool):
    return client.connect(pool.servers[0].url, pool.token, progress=False).at(0)


def test_ids_as_they_are_saved(ask, step):
    wanted = step.sums(ids=IDS).centre_of_mass.tolist()
    for contents in (saved(np.savetxt, IDS), saved(np.savetxt, [IDS], header="the stream"), f"{A}.0\r{B}.0\r{C}.0",
                     f'"ParticleIDs"\r\n"{A}"\r\n"{B}"\r\n\r\n"{C}" # a star\r\n', f"{A};\n{B};\n{C};\n",
                     f"[{A}, {B},\n {C}]", json.dumps([[one] for one in IDS]), json.dumps(list(map(str, IDS)))):
        assert ask("sums", contents) == [wanted] * 3, contents


@pytest.mark.parametrize("contents, cause", [
    (f"0,{A}\n1,{B}\n", "a line of 2 numbers"), (f"{A}\n{B}\t7\n", "line 2: the list is a table"),
    (f"0;{A}\r1;{B}", "a line of 2 numbers"), (json.dumps(list(enumerate(IDS))), "a line of 2 numbers"),
    (f"id\n0 {A}", "a line of 2 numbers"), (f"mass\n{A}", "'mass'"), (f"[{A}, {B}", "cut short"),
    ("1.09951E+12\n", "rounded"), ("1e+06", "rounded"), (f"{2**53}.0", "rounded"), ("7.5", "not a whole number"),
    ("-1.0", "not a whole number"), ("# none\n", "list"), ("7\n8".encode("utf-16"), "UTF-16"),
    ("7\n8".encode("utf-16-le"), "UTF-16"), (saved(np.save, IDS), "NPY"), (saved(np.savez, IDS), "NPZ")],
    ids=lambda value: repr(value)[:24])
def test_doubtful_ids_are_refused_with_the_cause(ask, contents, cause):
    assert all(cause in message for message in ask("sums", contents))


def test_points_as_they_are_saved(ask, step):
    wanted = step.field(POINTS).acceleration.tolist()
    for contents in (saved(np.savetxt, POINTS, header="x y z"), "X,Y,Z\n1.5,2,3\n4,5,6.25", "1.5;2;3\n4;5;6.25",
                     "1.5\n2\n3\n4\n5\n6.25", json.dumps(POINTS, indent=2)):
        assert ask("field", contents) == [wanted] * 3, contents


@pytest.mark.parametrize("contents, cause", [
    ("0,1,2,3\n1,4,5,6\n2,7,8,9", "a line of 4 numbers"), ("1 2 3 0 0 0\n4 5 6 0 0 0", "a line of 6 numbers"),
    ("[[1,2],[3,4],[5,6]]", "a line of 2 numbers"), ("1,5;2,5;3,5", "'1,5'"), ("z,y,x\n1,2,3", "'z'"),
    ("x\n1\n2\n3", "a line of 1 number;"), ("#DIV/0!,2,3\n4,5,6", "spreadsheet"), ("1,2,3\n#N/A,5,6", "spreadsheet"),
    ("x,y,z,mass\n1,2,3,4", "no other columns")])
def test_doubtful_points_are_refused_with_the_cause(ask, contents, cause):
    assert all(cause in message for message in ask("field", contents))


@pytest.mark.parametrize("title", ["Particle ID", '"Particle ID"', "'ID, of a star'", "star's id;;", "Particle ID\t"])
def test_a_title_is_one_cell(ask, step, title):
    assert ask("sums", f"{title}\r\n{A},,\r\n{B}\r\n{C}\r\n,,\r\n") == [step.sums(ids=IDS).centre_of_mass.tolist()] * 3


@pytest.mark.parametrize("query, contents", [
    ("field", "8,,\n9,,\n10,,"), ("field", "8;;\n9;;\n10;;"), ("field", "8\t\t\n9\t\t\n10\t\t"),
    ("field", "\t8\n\t9\n\t10"), ("field", '8,"",""\n9,"",""\n10,"",""'), ("field", "1,,2,3"),
    ("field", '8\t""\t""\n9\t""\t""\n10\t""\t""'),
    ("field", "[[1,2,3],[4,,5,6]]"), ("sums", f"{A},\n,{B}")])
def test_an_empty_cell_shifts_no_value(ask, query, contents):
    assert all("empty" in message for message in ask(query, contents))


def test_the_longest_list_fits_as_numpy_saves_it(pool):
    body = saved(np.savetxt, np.arange(100_000) + A, newline="\r\n")
    assert pool.request("/v1/steps/0/sums", method="POST", body=body).status == 200


def test_ids_in_a_url_may_be_in_floating_point(pool):
    for selection in f"ids={A}.0,{B}.0", f"id_range={A}.0,{B}.0":
        assert json.loads(pool.request(f"/v1/steps/0/sums?{selection}").body)["count"] == 2


def test_python_takes_exact_floats_and_no_tables(step):
    for ids in np.array(IDS, float), list(map(float, IDS)), np.array(IDS)[:, None], [IDS], [[one] for one in IDS]:
        assert step.particles(ids=ids).ids.tolist() == IDS
    for table in list(enumerate(IDS)), np.c_[range(3), IDS], np.rec.fromarrays([range(3), IDS]):
        with pytest.raises(client.BadRequest, match="table"):
            step.particles(ids=table)
    for rounded in np.array(IDS, np.float32), [2.0**53]:
        with pytest.raises(client.BadRequest, match="rounded"):
            step.particles(ids=rounded)
