"""The benchmark of the working day plays what it should, and its checks can fail."""

import argparse
import collections
import json
import math
import os
import statistics
import subprocess
import sys

import pytest

import query_check
from day import client, plan
from pool_client import Pool
from researchers import Load
from support.consortium import HTTP_PORT
from support.program import BINARY, ROOT, wait_until
from support.stored_steps import get_json, pool_of


def working_day(*arguments):
    return subprocess.run([sys.executable, ROOT / "bench/working_day.py", *map(str, arguments)], capture_output=True,
                          text=True)


def draw(**changes):
    options = dict(seed=1, seconds=600, servers=80, labs=None, particles=2_000_000, threads=1, keep_every=100,
                   warm_up_steps=20, speeds=True, delays=True, faults=True, researchers=True, fault_every=35,
                   researcher_count=200, load=1, busy=False, wander=False, guests=0)
    return plan.draw(argparse.Namespace(**options | changes))


def test_the_plan_follows_the_definition_and_its_seed():
    day = draw()
    assert collections.Counter(server.speed for server in day.servers) == {1: 40, 0.5: 24, 0.4: 12, 0.1: 4}
    assert len(day.first_of_each_lab()) == 40
    assert len(day.links) == 28 and all(20 <= link["round_trip_ms"] <= 40 for link in day.links)
    assert 13 <= len(day.faults) <= 21
    assert draw() == day != draw(seed=2)
    assert draw(speeds=False, delays=False).faults == day.faults


def test_wandering_speeds_have_the_fitted_noise_and_change_nothing_else():
    steady, day = draw(), draw(wander=True)
    logs = [[math.log(share) for share in server.wander] for server in day.servers]
    assert 0.17 < statistics.pstdev(sum(logs, [])) < 0.21
    for lag, least, most in ((1, 0.6, 0.8), (8, 0.35, 0.55), (32, 0.05, 0.25)):
        earlier, later = (sum((each[part] for each in logs), []) for part in (slice(-lag), slice(lag, None)))
        assert least < statistics.correlation(earlier, later) < most
    assert 0.7 < day.mean_speed / steady.mean_speed < 0.77
    assert day == draw(wander=True)
    for server in day.servers:
        server.wander = []
    assert day == steady


def test_answers_match_their_own_step_and_no_other(start_pool, tmp_path):
    run = start_pool("--ic", "merger:n=1e5,seed=3", "--steps", 4, "--keep-every", 2, "--stay")
    run.wait_for_step(4)
    pool = Pool(BINARY, run.dir, [server.url for server in run.servers])
    summary = Load(pool, seed=1, researchers=12, multiplier=200).play(5, answers_folder=tmp_path / "answers")
    assert summary["kinds"]["all"]["sent"] > 0

    export = query_check.exporter(pool)
    right = query_check.check_answers(tmp_path / "answers", export)
    assert right["answers_checked"] > 0 and right["answers_wrong"] == 0
    wrong = query_check.check_answers(tmp_path / "answers", lambda step, path: export(2 if step == 0 else 0, path))
    assert wrong["answers_wrong"] > wrong["answers_checked"] / 2


def test_both_runs_of_a_long_day_are_paused_before_its_answers_are_checked(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=300", "--dt", 1e-6, "--name", "second", "--share", 0.1)
        labs.operate("submit", "--ic", "plummer:n=300", "--dt", 1e-6)

        def stages():
            return [run["stage"] for run in get_json(labs, "/v1/runs?current=1")["runs"]]

        wait_until(lambda: stages() == ["advancing"] * 2, "both runs to advance")
        client.pause_runs(Pool(BINARY, labs.pool, [f"http://{labs.host('a')}:{HTTP_PORT}"]))
        assert stages() == ["paused"] * 2


def test_the_busy_day_has_its_pages_and_scripts_answered(start_pool):
    run = start_pool("--ic", "merger:n=1e5,seed=3", "--steps", 4, "--keep-every", 2, "--stay")
    run.wait_for_step(4)
    pool = Pool(BINARY, run.dir, [server.url for server in run.servers])
    kinds = Load(pool, seed=1, researchers=50, is_busy=True).play(12, burst=False)["kinds"]
    assert {"page picture", "guide centres"} <= set(kinds)
    assert all(row["unanswered"] == 0 for row in kinds.values())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for its network")
def test_a_short_day_gives_a_figure_only_if_its_digests_are_right(tmp_path):
    logs = tmp_path / "logs"
    day = working_day("local", "--program", BINARY, "--servers", 3, "--particles", 1e4, "--seconds", 4, "--seed", 1,
                      "--no-faults", "--no-researchers", "--warm-up-steps", 3, "--evolve-seconds", 5,
                      "--scratch", tmp_path, "--logs", logs)
    assert day.returncode == 0, day.stdout + day.stderr
    assert day.stdout.splitlines()[-1].startswith("steps_per_hour ")
    assert "between_epochs" in day.stdout

    reference = tmp_path / "reference.jsonl"
    reference.write_text(json.dumps(dict(step=2, digest="other")))
    report = working_day("report", logs, "--reference", reference)
    assert report.returncode == 1 and "steps_per_hour" not in report.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for its network")
def test_a_long_day_has_a_second_run_and_a_series_and_reports_what_servers_hold(tmp_path):
    logs = tmp_path / "logs"
    day = working_day("local", "--program", BINARY, "--servers", 3, "--particles", 1e4, "--seconds", 4, "--seed", 1,
                      "--long", "--no-faults", "--no-researchers", "--warm-up-steps", 3, "--evolve-seconds", 5,
                      "--scratch", tmp_path, "--logs", logs)
    assert day.returncode == 0, day.stdout + day.stderr
    last_look = json.loads((logs / "watch.jsonl").read_text().splitlines()[-1])
    assert {"second_step", "series_rows", "snapshot_files"} <= set(last_look), last_look
    assert "memory, MB: the highest peak" in day.stdout
    assert "3 of 3 servers that never restarted" in day.stdout
