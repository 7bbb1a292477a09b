"""A series keeps two sound copies through damage and departures, and ends with its own deletion and no other."""

import contextlib
import json
import os
import shutil
import signal
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

import driftwell as client
from faults.sickness import Sickness, build_shims
from support.program import wait_until
from support.queries import fetch, target
from support.runs import Runs


@pytest.fixture
def start(start_pool):
    def start(servers=3):
        pool = start_pool("--ic", "plummer:n=200", "--steps", 2, "--keep-every", 1, "--stay", "--servers", servers)
        pool.wait_for_step(2)
        return pool
    return start


def change(pool, method, path, server=None):
    answer = wait_until(lambda: (got := pool.request(path, server, method)).status not in (429, 503) and got, path)
    assert answer.status in (200, 202), answer.body
    return json.loads(answer.body)


def order(pool, server=None, **parameters):
    return change(pool, "POST", target("series", query="sums", **parameters), server)["id"]


def listed(pool, server=None):
    return {one["id"]: one["stage"] for one in json.loads(fetch(pool, "series", server).body)["series"]}


def whole(pool, **parameters):
    name = order(pool, **parameters)
    wait_until(lambda: listed(pool)[name] == "whole", "the whole series")
    return name


def rows_of(server, name):
    return server.dir / "series" / f"{name}.rows"


def contents(path):
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def keepers(servers, name):
    size = max(len(contents(rows_of(server, name))) for server in servers)
    return [server for server in servers if size and len(contents(rows_of(server, name))) == size]


def restart_with(server, backup):
    server.kill()
    shutil.rmtree(server.dir / "series")
    shutil.copytree(backup, server.dir / "series")
    server.start()


def first_verdict(pool, path, server):
    def attempt():
        with contextlib.suppress(OSError):
            return (answer := pool.request(path, server)).status != 503 and answer
    return wait_until(attempt, path)


def test_the_rows_of_another_series_are_never_served(start):
    pool = start()
    first, second = whole(pool), whole(pool, sphere=[0, 0, 0, 1])
    truth = fetch(pool, f"series/{first}").body
    others = contents(rows_of(keepers(pool.servers, second)[0], second))
    keeper = keepers(pool.servers, first)[0]
    keeper.kill()
    rows_of(keeper, first).write_bytes(others)
    keeper.start()
    assert first_verdict(pool, f"/v1/series/{first}", keeper).body == truth


def test_files_that_nobody_reads_are_repaired(start):
    pool = start()
    name = whole(pool)
    # A server that stood in for a slow keeper may have a spare copy, which nobody looks after.
    rows = {path: contents(path) for path in (rows_of(server, name) for server in keepers(pool.servers, name))}
    for damage in (lambda path: path.unlink(), rot):
        for path in rows:
            if path.exists():
                damage(path)
        wait_until(lambda: sum(len(now := contents(path)) == len(sound) and b"rotten" not in now
                               for path, sound in rows.items()) >= 2, "two sound copies")
    order_file = rows_of(pool.servers[0], name).with_suffix(".order")
    wait_until(lambda: listed(pool, pool.servers[0])[name] == "whole", "the whole series")
    rot(order_file)
    wait_until(lambda: b"rotten" not in order_file.read_bytes(), "a sound order")


def rot(path):
    with open(path, "r+b") as file:
        file.seek(20)
        file.write(b"rotten")


def test_a_keeper_that_stays_away_is_replaced(start):
    pool = start()
    name = whole(pool)
    dead = keepers(pool.servers, name)[0]
    dead.kill()
    alive = [server for server in pool.servers if server is not dead]
    wait_until(lambda: len(keepers(alive, name)) == 2, "a second copy")


def test_a_series_is_given_out_only_when_two_servers_have_it(start):
    pool = start()
    asked = pool.servers[0]
    for radius in range(1, 17):  # The server that is asked computes about every third.
        name = order(pool, asked, sphere=[0, 0, 0, radius])
        assert first_verdict(pool, f"/v1/series/{name}", asked).status == 200
        assert len(keepers(pool.servers, name)) >= 2


@pytest.mark.parametrize("command", ["leave", "remove"])
def test_a_keeper_goes_only_when_two_others_have_its_rows(start, command):
    pool = start(4)
    name = whole(pool)
    leaver = keepers(pool.servers, name)[0]
    Runs(pool).operate(command, leaver.name)
    assert len(keepers([server for server in pool.servers if server.name != leaver.name], name)) >= 2


def test_rows_that_a_revocation_has_voided_hold_up_no_departure(start):
    pool = start(5)
    runs, name = Runs(pool), whole(pool)
    leaver = [server for server in keepers(pool.servers, name) if server is not pool.servers[0]][0]
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "new", "--steps", 1, "--replace")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    runs.operate("revoke", "server", [server for server in pool.servers if server is not leaver][-1].name)
    runs.operate("leave", leaver.name)


def test_a_series_beyond_a_pause_is_blocked(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--stay"))
    runs.operate("pause")
    path = "/v1/series/" + order(runs.pool, to=10**8, every=10**8)
    wait_until(lambda: runs.pool.request(path).headers.get("Driftwell-Series") == "blocked", "the header")
    run = client.connect(runs.pool.servers[0].url, runs.pool.token, progress=False)
    last = runs.get(None, "status")["step"] + 20
    with ThreadPoolExecutor() as threads:
        rows = threads.submit(run.series("sums", last, last, wait=False).result)
        with pytest.raises(TimeoutError):
            rows.result(timeout=3)
        runs.operate("resume")
        assert list(rows.result().steps) == [last]


def test_a_repeated_deletion_succeeds_and_spares_a_later_order(start):
    pool = start()
    run = client.connect([server.url for server in pool.servers], pool.token, progress=False)
    first = run.series("sums", wait=False)
    first.delete()
    first.delete()
    second = run.series("sums", wait=False)
    first.delete()
    assert second.result().steps.tolist() == [0, 1, 2]
    Runs(pool).read("query", "delete-series", second.id)
    assert listed(pool) == {}


def back_up_order(pool, server, name, folder):
    fetch(pool, f"series/{name}", server)
    return shutil.copytree(server.dir / "series", folder, ignore=shutil.ignore_patterns(".*"))


def test_a_server_on_an_old_disk_lists_only_what_is_true(start, tmp_path):
    pool = start()
    server = pool.servers[2]
    old = [order(pool, sphere=[0, 0, 0, radius]) for radius in range(1, 9)]
    backup = back_up_order(pool, server, old[0], tmp_path / "backup")
    for name in old:
        change(pool, "DELETE", f"/v1/series/{name}")
    new = {order(pool, sphere=[1, 0, 0, radius]) for radius in range(1, 9)}
    restart_with(server, backup)
    assert {one["id"] for one in json.loads(first_verdict(pool, "/v1/series", server).body)["series"]} == new
    restart_with(server, backup)
    assert first_verdict(pool, f"/v1/series/{old[0]}", server).status == 404


def test_an_order_whose_client_gave_up_makes_no_series(start):
    pool = start()
    late, other = pool.servers[:2]
    address = urllib.parse.urlsplit(late.url)
    os.kill(late.pid, signal.SIGSTOP)
    time.sleep(1)  # Its threads do not all stop at once.
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(f"POST {target('series', query='sums')} HTTP/1.1\r\nHost: pool\r\n"
                           f"Authorization: Bearer {pool.token}\r\nContent-Length: 0\r\n\r\n".encode())
    os.kill(late.pid, signal.SIGCONT)
    time.sleep(5)
    assert listed(pool, other) == {}


def test_a_series_goes_on_if_its_computing_server_missed_a_deletion_and_a_new_order(start):
    pool = start()
    paths = [target("series", query="sums", to=last) for last in range(6, 15)]
    orders = [change(pool, "POST", path) for path in paths]
    wait_until(lambda: all(keepers(pool.servers, each["id"]) for each in orders), "their first rows")
    paused, other = pool.servers[:2]

    def order_again(path, old):
        change(pool, "DELETE", f"/v1/series/{old['id']}?order={old['order']}", other)
        change(pool, "POST", path, other)

    os.kill(paused.pid, signal.SIGSTOP)
    time.sleep(3)
    with ThreadPoolExecutor(len(paths)) as threads:
        list(threads.map(order_again, paths, orders))
    os.kill(paused.pid, signal.SIGCONT)
    wait_until(lambda: pool.request("/v1/series", paused).status == 200, "its return")
    time.sleep(10)  # The servers that stood in for it hand its series back.
    Runs(pool).operate("resume", "--steps", 4)
    for each in orders:
        wait_until(lambda: pool.request(f"/v1/series/{each['id']}?step=4").status == 200, "a new row", 60)


def test_a_failed_order_from_a_fast_clock_does_not_undo_a_later_deletion(start, tmp_path):
    pool = start()
    fast, *others = pool.servers
    sickness = Sickness(fast, tmp_path, build_shims(tmp_path))
    fast.kill()
    fast.start(env={**os.environ, **sickness.environment})
    assert first_verdict(pool, "/v1/series", fast).status == 200

    folders = [server.dir / "series" for server in others]
    for folder in folders:
        folder.touch()  # Only the fast server can store the order.
    with sickness.wrong_clock(200):
        wait_until(lambda: pool.request(target("series", query="sums"), fast, "POST").status == 503
                   and list(fast.dir.glob("series/*.order")), "the failed order")
    fast.kill()
    for folder in folders:
        folder.unlink()
    time.sleep(31)  # The leader gives a repeated order the same number for 30 s.

    name = order(pool, others[0])
    change(pool, "DELETE", f"/v1/series/{name}", others[0])
    fast.start()
    assert first_verdict(pool, f"/v1/series/{name}", fast).status == 404


def test_a_series_stays_deleted_after_thousands_of_later_deletions(start, tmp_path):
    pool = start()
    server = pool.servers[2]
    kept, deleted = whole(pool), whole(pool, every=2)
    backup = back_up_order(pool, server, deleted, tmp_path / "backup")
    change(pool, "DELETE", f"/v1/series/{deleted}")

    def order_and_delete(number):
        asked = pool.servers[number % 3]
        change(pool, "DELETE", "/v1/series/" + order(pool, asked, to=number, **{"from": number}), asked)
    with ThreadPoolExecutor(6) as threads:
        list(threads.map(order_and_delete, range(10, 2110)))
    for each in pool.servers:
        wait_until(lambda: not rows_of(each, deleted).with_suffix(".order").exists(), "old deletions to be summed up")
    restart_with(server, backup)
    assert first_verdict(pool, f"/v1/series/{deleted}", server).status == 404
    assert [set(listed(pool, each)) for each in pool.servers] == [{kept}] * 3
