"""An accepted series has its room and its inputs, and takes nothing from its owner's other work."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import driftwell as client
from support import pool
from support.program import wait_until
from support.queries import fetch, target
from support.runs import Runs
from support.stored_steps import get_json, pool_of, wait_for_step
from support.wrong_rounding import SIDE_RUNS, rounding_wrongly


def order(runs, run=None, **parameters):
    answer = runs.ask(run, target("series", **parameters).removeprefix("/v1/"), "POST")
    assert answer.status == 202, answer.body
    return json.loads(answer.body)["id"]


def without_recent_steps(start_pool, *flags, env=None):
    runs = Runs(start_pool("--name", "past", "--stay", *flags))
    runs.wait_for("past")
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "other", "--steps", 1)
    runs.wait_for("other")
    assert runs.pool.stop() == 0
    runs = Runs(start_pool("--steps", 1, "--stay", env=env))
    runs.operate("delete", "other")
    assert runs.ask("past", "steps/1/sums").status == 410
    return runs


def test_the_step_since_is_replayed_if_it_has_gone(start_pool):
    runs = without_recent_steps(start_pool, "--ic", "encounter:n=1500", "--steps", 6)
    name = order(runs, query="groups", since=2, follow="group:1", **{"from": 6})
    assert [row["since"] for row in runs.get(None, f"series/{name}")["rows"]] == [2]


def test_deleting_a_series_leaves_its_owners_replay_alone(start_pool):
    runs = without_recent_steps(start_pool, "--ic", "plummer:n=2000", "--substeps", 200, "--steps", 8)
    assert runs.ask(None, "steps/4/replay?seconds=3600", "POST").status == 202
    name = order(runs, query="sums", to=4, **{"from": 4})
    wait_until(lambda: (got := runs.pool.request(f"/v1/series/{name}")).status == 200 or b"replay" in got.body,
               "the series to join the replay")
    assert runs.ask(None, f"series/{name}", "DELETE").status == 200
    assert runs.ask(None, "steps/4/sums").status == 200


def test_a_pin_expires_though_a_series_has_read_its_step(start_pool):
    runs = without_recent_steps(start_pool, "--ic", "plummer:n=200", "--steps", 8)
    assert runs.ask(None, "steps/4/replay?seconds=5", "POST").status == 202
    name = order(runs, query="sums", to=4, **{"from": 3})
    assert runs.get(None, f"series/{name}")["steps"] == [3, 4]
    # Unlike a query, this request renews no promise.
    wait_until(lambda: all(runs.ask(None, f"steps/{step}/replay").status == 410 for step in (3, 4)),
               "the steps to go", 200)


def test_a_series_that_was_just_replayed_is_computed_again_after_a_revocation(start_pool):
    runs = without_recent_steps(start_pool, "--ic", "plummer:n=200", "--steps", 12)
    name = order(runs, query="sums", to=5, **{"from": 2})
    rows = runs.get(None, f"series/{name}")
    runs.operate("revoke", "lab", "nobody")
    again = wait_until(lambda: (got := runs.pool.request(f"/v1/series/{name}")).status == 200 and got, "the rows")
    assert json.loads(again.body) == rows


def test_a_series_outlasts_a_replay_that_faulty_servers_spoil(start_pool, tmp_path):
    runs = without_recent_steps(start_pool, "--ic", "plummer:n=2000", "--steps", 6, "--audit-share", 0,
                                env=rounding_wrongly(tmp_path, SIDE_RUNS))
    name = order(runs, query="sums", to=3, **{"from": 3})
    refusal = wait_until(lambda: b"failed" in (got := runs.pool.request(f"/v1/series/{name}")).body and got,
                         "a failure")
    assert refusal.status == 503
    assert runs.pool.stop() == 0
    assert Runs(start_pool("--steps", 6, "--stay")).get(None, f"series/{name}")["steps"] == [3]


def test_histograms_can_be_pictures(start_pool):
    pool = Runs(start_pool("--ic", "plummer:n=200", "--steps", 1, "--keep-every", 1, "--stay")).pool
    asked = dict(x="x", xrange=[-2, 2], y="y", yrange=[-2, 2], format="png")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    series = run.series("histogram", wait=False, **asked)
    assert fetch(pool, f"series/{series.id}", step=1).body == fetch(pool, "steps/1/histogram", **asked).body
    assert [picture.step for picture in series.result()] == [0, 1]


def test_the_series_of_a_replaced_run_take_no_place_and_can_be_deleted(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "old", "--steps", 1, "--stay"))
    old = runs.wait_for("old")["id"]
    names = [order(runs, query="sums", to=last) for last in range(10, 26)]
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "new", "--steps", 1, "--replace")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    order(runs, "new", query="sums")
    assert [runs.ask(run, f"series/{name}", "DELETE").status for run, name in zip((None, old), names)] == [200, 200]


def test_deleting_a_replaced_runs_series_names_that_run_and_can_be_repeated(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "old", "--steps", 1, "--stay"))
    old = runs.wait_for("old")["id"]
    for last in 10, 11:
        order(runs, query="sums", to=last)
    first, second = (f"series/{each['id']}?order={each['order']}" for each in runs.get(old, "series")["series"])
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "new", "--steps", 1, "--replace")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    for run, route in (old, first), (old, first), (None, second):
        answer = runs.ask(run, route, "DELETE")
        assert answer.status == 200
        assert (answer.headers["Driftwell-Run"], answer.headers["Driftwell-Run-Id"]) == ("old", old)
    assert runs.ask(old, "series").status == 404


def test_orders_that_come_at_once_stay_within_the_limit(start_pool):
    pool = Runs(start_pool("--ic", "plummer:n=200", "--steps", 1, "--stay")).pool

    def status_of(number):
        path, server = f"/v1/series?query=sums&from=9&to={10 + number}", pool.servers[number % 3]
        return wait_until(lambda: (status := pool.request(path, server, "POST").status) != 503 and status, "a verdict")
    with ThreadPoolExecutor(48) as threads:
        assert list(threads.map(status_of, range(48))).count(202) <= 16
    assert len(json.loads(fetch(pool, "series").body)["series"]) <= 16


def test_a_series_is_accepted_only_with_room_and_leaves_some_to_other_tokens(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "200MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=200", "--steps", 1, "--keep-every", 1)
        wait_for_step(labs, 1)
        ada, bob = (labs.operate("token", name).stdout.strip() for name in ("ada", "bob"))

        def ask(token, path, body=None):
            return wait_until(lambda: (got := labs.request("a", path, body, token)).status not in (429, 503) and got,
                              path)

        def is_accepted(token, width):
            status = ask(token, f"/v1/series?query=projection&pixels=512&width={width}", b"").status
            assert status in (202, 413)
            return status == 202

        accepted = sum(is_accepted(ada, width) for width in range(1, 15))
        assert 2 <= accepted < 14
        assert is_accepted(bob, 1)
        for token, count in (ada, accepted), (bob, 1):
            wait_until(lambda: [one["stage"] for one in json.loads(ask(token, "/v1/series").body)["series"]]
                       == ["whole"] * count, "all accepted series")


def test_a_series_of_pictures_is_accepted_only_with_room_for_a_byte_a_pixel(tmp_path):
    def accepts(rows, query):
        path = f"/v1/series?query=projection&from=1&to={rows}&{query}"
        answer = wait_until(lambda: (got := labs.request("a", path, b"")).status not in (429, 503) and got, path)
        assert answer.status in (202, 413)
        return answer.status == 202

    with pool_of(tmp_path, "abc", "--disk", "200MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=200", "--steps", 0)
        wait_for_step(labs, 0)
        frames = next(rows for rows in range(40, 0, -1) if accepts(rows, "pixels=1024&format=png"))
        (movie,) = get_json(labs, "/v1/series")["series"]
        url = f"{labs.servers['a'].url}/v1/series/{movie['id']}"
        wait_until(lambda: pool.ask(url, labs.token, None, 30, "DELETE").status == 200, "its deletion")
        # Each of these maps takes 1 MiB, as a picture of that size does if it is all noise.
        assert accepts(frames, "pixels=512,256")


def test_a_series_whose_step_since_lies_beyond_the_end_is_blocked(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "a", "--steps", 2, "--stay"))
    runs.wait_for("a")
    answer = runs.pool.request(f"/v1/series/{order(runs, query='groups', since=5)}")
    assert (answer.status, answer.headers["Driftwell-Series"]) == (503, "blocked")
    assert b"until it is extended to step 5" in answer.body


def test_a_row_names_its_step_in_the_header_only_if_that_stays(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "past", "--steps", 2, "--stay"))
    runs.wait_for("past")
    name = order(runs, query="sums", to=1)
    assert runs.get("past", f"series/{name}")["steps"] == [0, 1]
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "other", "--steps", 1)
    runs.wait_for("other")
    assert runs.pool.stop() == 0
    runs = Runs(start_pool("--steps", 1, "--stay"))
    assert runs.ask("past", "steps/1/sums").status == 410
    rows = [runs.ask("past", f"series/{name}?step={step}") for step in (0, 1)]
    assert [(json.loads(row.body)["step"], row.headers["Driftwell-Step"]) for row in rows] == [(0, "0"), (1, None)]


def test_series_that_follow_a_run_leave_room_for_every_other_token(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--name", "long", "--steps", 1, "--keep-every", 1, "--servers", 2,
                           "--stay"))
    runs.wait_for("long")

    def order_as(name, count, last):
        token = runs.operate("token", name).stdout.strip()
        run = client.connect(runs.pool.servers[0].url, token, progress=False)
        return [run.series("sums", 1, last, sphere=(0, 0, 0, 1e3 + number), wait=False) for number in range(count)]

    with ThreadPoolExecutor(4) as threads:  # Each server has more of these than threads for them.
        waiting = sum(threads.map(lambda number: order_as(f"reader-{number}", 16, 2), range(20)), [])
    assert list(order_as("ada", 1, 1)[0].result().steps) == [1]
    runs.operate("resume", "--steps", 2)
    assert [list(series.result().steps) for series in waiting] == [[1, 2]] * len(waiting)


def test_changes_to_orders_do_not_wait_for_a_server_that_is_away(tmp_path):
    """To wait for it would take over two seconds for each of these."""
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 0)
        wait_for_step(labs, 0)
        ada = client.connect(labs.servers["a"].url, labs.operate("token", "ada").stdout.strip(), progress=False)
        with ThreadPoolExecutor(12) as threads:
            list(threads.map(lambda radius: ada.series("sums", sphere=(0, 0, 0, radius)), range(1, 151)))
        labs.servers["d"].signal(signal.SIGSTOP)
        labs.operate("revoke", "token", "ada")
        wait_until(lambda: not get_json(labs, "/v1/series")["series"], "the series to go")
