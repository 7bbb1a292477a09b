"""A pool of 0.6 to 0.8 keeps its runs, pins, tokens, series and snapshots through an upgrade, and guards them then."""

import json
import re

import pytest

from support import program
from support.program import wait_until
from support.snapshots import read_hdf5
from support.stored_steps import get_json
from support.upgrades import kill, leave, needs_old_releases, old_pool, replace_program, upgrade

COUNT = 1000
IC, LIVE_IC = f"plummer:n={COUNT},seed=3", "plummer:n=300,seed=4"
NAMES = "abcde"
SNAPSHOTS = 0, 10, 20
PHYSICS_VERSIONS = {"0.6": 10, "0.7": 11, "0.8": 12}

pytestmark = needs_old_releases


def answer_of(labs, path, body=None, token=None):
    """The first answer of any server that is not a 503."""
    def ask():
        answers = (labs.request(name, path, body, token) for name in labs.servers
                   if labs.request_succeeds(name, "/v1/status"))
        return next((answer for answer in answers if answer.status != 503), None)

    return wait_until(ask, path)


def step_of(labs, run):
    return json.loads(answer_of(labs, f"/v1/runs/{run}/status").body).get("step") or 0


def snapshot_files(labs, run_id, step):
    """The folders that hold each part of that snapshot, by the part's name."""
    holders = {}
    for name in labs.servers:
        for path in (labs.folder / name / "snapshots" / f"run-{run_id}").glob(f"snapshot_{step:06}*.hdf5"):
            holders.setdefault(path.name, []).append(path)
    return holders


def has_two_copies(labs, run_id):
    for step in SNAPSHOTS:
        holders = snapshot_files(labs, run_id, step)
        if not holders or min(map(len, holders.values())) < 2:
            return False
        if len(set(read_hdf5(*(paths[0] for paths in holders.values())).id)) != COUNT:
            return False
    return True


def run_with_snapshots(labs, name):
    labs.operate("submit", "--name", name, "--ic", IC, "--steps", 25, "--keep-every", 10, "--snapshot-every", 10)
    wait_until(lambda: step_of(labs, name) == 25, f"the end of {name}")
    run_id = get_json(labs, f"/v1/runs/{name}/status")["run"]["id"]
    wait_until(lambda: has_two_copies(labs, run_id), f"the snapshots of {name}")
    return run_id


@pytest.mark.parametrize("release, stop, in_turn", [("0.6", kill, True), ("0.6", kill, False), ("0.7", leave, True),
                                                    ("0.7", kill, True), ("0.7", kill, False), ("0.8", leave, True),
                                                    ("0.8", kill, False)])
def test_everything_outlasts_the_upgrade_and_a_removal_after_it(release, stop, in_turn, tmp_path, monkeypatch):
    with old_pool(release, tmp_path, NAMES, monkeypatch) as labs:
        token, revoked = (labs.operate("token", name).stdout.strip() for name in ("ada", "eve"))
        labs.operate("revoke", "token", "eve")
        deleted, kept = run_with_snapshots(labs, "deleted"), run_with_snapshots(labs, "kept")
        assert answer_of(labs, "/v1/runs/kept/steps/23/pin?seconds=3600", b"", token).status == 200
        order = answer_of(labs, "/v1/runs/kept/series?query=sums&every=10&to=20", b"", token)
        series = f"/v1/runs/kept/series/{json.loads(order.body)['id']}"
        rows = json.loads(answer_of(labs, series, token=token).body)["rows"]
        digests = program.evolve_digests(IC, 30)
        labs.operate("submit", "--name", "live", "--ic", LIVE_IC)
        labs.operate("delete", "deleted")
        wait_until(lambda: step_of(labs, "live") >= 10, "the live run to advance")

        def advance():
            goal = step_of(labs, "live") + 5
            wait_until(lambda: step_of(labs, "live") >= goal, "the live run to go on")

        if in_turn:
            for name in NAMES[:2]:  # The old servers keep their majority, and the run goes on with them.
                replace_program(labs, name, stop)
                wait_until(lambda: "of the servers' protocol" in labs.log(name).read_text(), f"{name} to be refused")
                advance()
        else:
            for server in labs.servers.values():
                server.kill()
        shown = step_of(labs, "live") if in_turn else 10
        upgrade(labs, monkeypatch, stop)
        assert step_of(labs, "live") >= shown
        advance()
        labs.operate("pause", "--run", "live")
        live = get_json(labs, "/v1/runs/live/steps/latest")
        assert live["digest"] == program.evolve_digests(LIVE_IC, live["step"], "--physics-version",
                                                        PHYSICS_VERSIONS[release])[-1]

        holder = next(path.parts[-4] for paths in snapshot_files(labs, deleted, 10).values() for path in paths
                      if path.parts[-4] != "a")
        labs.operate("remove", holder)
        labs.servers.pop(holder).kill()
        assert has_two_copies(labs, deleted) and has_two_copies(labs, kept)
        listed = get_json(labs, "/v1/runs/kept/snapshots")
        assert {int(re.search(r"snapshot_(\d+)", file["name"])[1]) for file in listed["files"]} == set(SNAPSHOTS)
        assert not listed["missing_steps"]
        assert json.loads(answer_of(labs, series, token=token).body)["rows"] == rows
        assert answer_of(labs, "/v1/runs", token=revoked).status == 401
        labs.operate("resume", "--run", "kept", "--steps", 30)
        wait_until(lambda: step_of(labs, "kept") == 30, "the old run to go on")
        for step in 30, 0, 10, 20, 23:
            answer = answer_of(labs, f"/v1/runs/kept/steps/{step}", token=token)
            assert json.loads(answer.body)["digest"] == digests[step]
        assert [digest for _, digest in get_json(labs, "/v1/runs/kept/record?every=1")["digests"]] == digests
