"""A command that turns to another server stays with its run, and goes to a server that can answer."""

import json

import pytest

from support.pool import Answer
from support.program import driftwell, evolve_digests
from support.runs import Runs
from support.stand_in import json_answer, stand_in

HTTP_PORT_OFFSET = 3
FIRST, SECOND = "00000000000000aa", "00000000000000bb"


def folder_with_seeds(folder, *urls):
    ports = [int(url.rpartition(":")[2]) - HTTP_PORT_OFFSET for url in urls]
    driftwell("found", "--pool", folder, *(f"--seed=seed-{port}=127.0.0.1:{port}" for port in ports))
    return folder


def cut_short(answer):
    return Answer(200, {"Content-Length": len(answer.body) + 1}, answer.body[:len(answer.body) // 2])


def whole(answer):
    return Answer(answer.status, {name: text for name, text in answer.headers.items() if name.startswith("Driftwell")},
                  answer.body)


@pytest.mark.parametrize("flags", [[], ["--step", 1], ["--step", 1, "--run", "job"]])
def test_an_export_is_of_the_same_run_after_its_server_has_died(flags, start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "job", "--steps", 1, "--stay"))
    runs.wait_for("job")
    runs.operate("submit", "--ic", "plummer:n=300", "--name", "other", "--steps", 1)
    ids = {name: runs.wait_for(name)["id"] for name in ("other", "job")}
    downloads = []

    def respond(target):
        """The name and the default mean `job` until the first download has broken, and the other run from then on."""
        meant = f"/v1/runs/{ids['other' if downloads else 'job']}/"
        if not target.startswith(("/v1/runs?", f"/v1/runs/{ids['job']}/")):
            target = meant + target.removeprefix("/v1/").removeprefix("runs/job/")
        answer = whole(runs.pool.request(target))
        if "/status" in target:
            return Answer(200, answer.headers, json.dumps({"servers": [{"url": second, "state": "idle"}]}).encode())
        if "/download" in target and answer.status == 200:
            downloads.append(target)
        return cut_short(answer) if "/download" in target and len(downloads) == 1 else answer

    with stand_in(respond) as first, stand_in(respond) as second:
        driftwell("export", "--from", first, *flags, "--out", tmp_path / "step.hdf5", env={"DRIFTWELL_TOKEN": "token"})
    assert len(downloads) > 1 and evolve_digests(tmp_path / "step.hdf5", 0) == [runs.digests("job")[1]]


@pytest.mark.parametrize("words", [["query", "sums", "--step", 1], ["query", "tracks", "--run", "job"], ["record"],
                                   ["query", "series", "sums", "--no-wait"]])
def test_a_server_that_dies_before_its_answer_changes_no_run(words, tmp_path):
    has_died = []

    def respond(target):
        run = FIRST if FIRST in target or not has_died else SECOND
        if "/status" in target or target.startswith("/v1/runs?") or has_died:
            return json_answer({"id": run, "digests": [], "name": "job"}, Driftwell_Run_Id=run)
        has_died.append(True)
        return Answer(200, {"Content-Length": 1}, b"")

    with stand_in(respond) as first, stand_in(respond) as second:
        done = driftwell(*words, "--from", folder_with_seeds(tmp_path / "pool", first, second))
    assert has_died and json.loads(done.stdout)["id"] == FIRST


def test_a_query_leaves_a_seed_whose_disk_is_full(tmp_path):
    def seed(name):
        def respond(target):
            if "particles" in target and full.setdefault("seed", name) == name:
                return json_answer({"error": "the disk is too full; ask another server"}, 503, Retry_After="1")
            return json_answer({"seed": name})
        return stand_in(respond)

    full = {}
    with seed("a") as first, seed("b") as second:
        done = driftwell("query", "particles", "--from", folder_with_seeds(tmp_path / "pool", first, second))
    assert {json.loads(done.stdout)["seed"], full["seed"]} == {"a", "b"}


def test_an_export_goes_back_to_the_only_server_that_it_can_reach(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "job", "--steps", 1, "--stay"))
    runs.wait_for("job")
    downloads = []

    def gateway(target):
        if target == "/v1/status":
            return json_answer({"servers": [{"url": f"{out_of_reach}/{n}", "state": "idle"} for n in range(11)]})
        answer = whole(runs.pool.request(target))
        if "/download" in target and answer.status == 200:
            downloads.append(target)
        return cut_short(answer) if "/download" in target and len(downloads) == 1 else answer

    with stand_in(lambda _: Answer(200, {"Content-Length": 1}, b"")) as out_of_reach, stand_in(gateway) as url:
        driftwell("export", "--from", url, "--out", tmp_path / "step.hdf5", env={"DRIFTWELL_TOKEN": "token"})
    assert evolve_digests(tmp_path / "step.hdf5", 0) == [runs.digests("job")[1]]
