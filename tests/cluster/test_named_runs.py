"""A pool holds many runs. Every answer names its run, and commands reach the run that the user means."""

import json

import h5py
import pytest

from support.pool import ask
from support.program import wait_until
from support.runs import Runs

FIRST = "plummer:n=600,seed=1"
SECOND = "plummer:n=400,seed=2"


@pytest.fixture
def start(start_pool):
    return lambda *flags: Runs(start_pool("--ic", FIRST, "--name", "first", *flags))


def test_every_answer_names_its_run(start, reference, tmp_path):
    runs = start("--steps", 6, "--keep-every", 2, "--stay")
    odd_name = "second run? 100%"
    runs.operate("submit", "--ic", SECOND, "--name", odd_name, "--steps", 4, "--keep-every", 2)
    runs.wait_for(odd_name)
    listed = runs.listed()
    assert [(name, run["step"], run["default"]) for name, run in listed.items()] == [("first", 6, False),
                                                                                    (odd_name, 4, True)]
    routes = ("status", "history", "steps", "steps/4", "steps/latest", "steps/newest", "steps/4/sums", "snapshots",
              "steps/latest/particles?sphere=0,0,0,1", "steps/2/projection", "tracks?ids=1,2")
    for asked, name in ("first", "first"), (odd_name, odd_name), (None, odd_name), (listed["first"]["id"], "first"):
        for route, status in [(route, 200) for route in routes] + [("steps/7", 404), ("steps/4/sums?x=1", 400)]:
            answer = runs.ask(asked, route)
            assert answer.status == status, (asked, route, answer)
            assert (answer.headers["Driftwell-Run"], answer.headers["Driftwell-Run-Id"]) == (name, listed[name]["id"])
    assert runs.ask("third", "status").status == runs.ask(odd_name, "steps/5").status == 404

    for name, ic, steps in ("first", FIRST, 6), (odd_name, SECOND, 4):
        assert runs.digests(name) == reference(ic, steps)
        assert runs.get(name, "steps/latest")["digest"] == reference(ic, steps)[steps]
        assert json.loads(runs.read("query", "steps", "--run", name).stdout)["newest"] == steps
    for _ in "live", "stopped":
        assert runs.export(tmp_path / "a.hdf5", "--run", "first", "--step", 2) == reference(FIRST, 6)[2]
        assert runs.export(tmp_path / "b.hdf5") == reference(SECOND, 4)[4]
        assert json.loads(runs.read("status", "--run", "first", "--json").stdout)["step"] == 6
        assert list(runs.listed()) == ["first", odd_name]
        for command in ["status"], ["export", "--out", tmp_path / "c.hdf5"]:
            refused = runs.read(*command, "--run", "third", check=False)
            assert refused.returncode == 2 and "no run" in refused.stderr
        assert runs.pool.stop() == 0


def test_commands_without_a_name_mean_the_run_at_work(start):
    runs = start()
    submitted = runs.operate("submit", "--ic", SECOND, "--name", "second", "--steps", 3)
    assert "waits for its turn" in submitted.stderr
    waiting = runs.get("second", "status")
    assert waiting["step"] is None and waiting["run"]["stage"] == "queued" and "run first" in waiting["waiting"]
    assert [runs.pool.request(f"/v1/runs/second/steps/{step}").status for step in ("latest", "newest")] == [503, 503]
    assert runs.ask("second", "steps/0").status == 404
    assert runs.ask(None, "status").headers["Driftwell-Run"] == "first"

    assert "run first is paused" in runs.operate("pause").stderr
    assert runs.wait_for("second")["default"]
    assert "run first is resumed" in runs.operate("resume").stderr
    step = runs.wait_for("first", "advancing")["step"]
    wait_until(lambda: runs.get("first", "steps/latest")["step"] > step, "the first run to go on")
    assert runs.get("second", "status")["waiting"] == ""

    runs.operate("resume", "--run", "second", "--steps", 5)
    assert "run first is stopped" in runs.operate("stop").stderr
    assert runs.pool.wait() == 0
    assert runs.listed()["second"]["step"] == 5
    assert [line["step"] for line in runs.pool.lines] == list(range(runs.listed()["first"]["step"] + 1))


def test_a_branch_shares_its_parents_steps_and_settings(start, reference, tmp_path):
    potential = ("--external", "plummer:mass=0.5,scale=2")
    runs = start("--steps", 10, "--keep-every", 2, "--keep-bytes", "1GB", "--snapshot-every", 3, "--copies", 3,
                 "--audit-share", 0.25, "--stay", *potential)
    parent = runs.wait_for("first")
    digests = reference(FIRST, 10, *potential)
    runs.operate("submit", "--branch", 6, "--run", "first", "--name", "same")
    # A time step so much shorter needs another grid.
    regridded = runs.operate("submit", "--branch", 4, "--run", "first", "--name", "finer", "--dt", parent["dt"] / 1000,
                             "--scratch", tmp_path)
    assert "another grid" in regridded.stderr
    for name, step in ("same", 6), ("finer", 4):
        branch = runs.wait_for(name)
        for setting in "copies", "keep_every", "keep_bytes", "snapshot_every", "audit_share", "external", "last_step":
            assert branch[setting] == parent[setting], setting
        assert branch["parent"] == {"name": "first", "id": parent["id"], "step": step, "digest": digests[step]}
        assert runs.digests(name)[:step] == digests[:step]
        assert runs.get(name, "status")["kept"] == [0, 2, 4, 6, 8, 10]
        assert runs.ask(name, "steps/2/sums").headers["Driftwell-Run"] == name
        assert runs.export(tmp_path / "early.hdf5", "--run", name, "--step", 2) == digests[2]
    assert runs.digests("same") == digests
    energies = [[commit["energy"] for commit in runs.get(name, "history?from=1")["commits"]]
                for name in ("first", "same")]
    assert energies[0] == energies[1]
    assert runs.get("same", "tracks?ids=1,2,3") == runs.get("first", "tracks?ids=1,2,3")
    times = [commit["time"] for commit in runs.get("finer", "history")["commits"]]
    assert times == pytest.approx([parent["dt"] * (min(step, 4) + max(step - 4, 0) / 1000) for step in range(11)])
    assert runs.get("finer", "tracks?ids=1")["times"] == times[::2]

    assert runs.pool.stop() == 0
    assert runs.export(tmp_path / "early.hdf5", "--run", "finer", "--step", 2) == digests[2]


def snapshot_steps(runs, name):
    """The time and the particle count of each listed snapshot, once all are written."""
    listing = wait_until(lambda: not (found := runs.get(name, "snapshots"))["pending"] and found, "the snapshots")
    steps = {}
    for file in listing["files"]:
        path = runs.pool.dir.with_name("downloaded.hdf5")
        path.write_bytes(ask(file["url"], runs.pool.token, None, 30).body)
        with h5py.File(path) as snapshot:
            header = snapshot["Header"].attrs
            key = int(file["name"].split("_")[1].split(".")[0]), header["Time"]
            steps[key] = steps.get(key, 0) + int(header["NumPart_ThisFile"].sum())
    return steps


def test_replacing_and_deleting_say_what_goes(start, reference):
    runs = start("--steps", 8, "--keep-every", 2, "--snapshot-every", 2, "--stay")
    runs.operate("submit", "--ic", SECOND, "--name", "second", "--steps", 30, "--snapshot-every", 1)
    old = runs.wait_for("first")
    for flags in ["--replace"], ["--name", "second"], ["--replace", "--run", "third"], ["--run", "first"]:
        assert runs.operate("submit", "--ic", FIRST, *flags, check=False).returncode == 2

    dt = old["dt"] / 2
    replaced = runs.operate("submit", "--branch", 4, "--run", "first", "--replace", "--name", "first", "--dt", dt)
    assert "run first will be replaced: it has reached step 8, and has 5 kept steps" in replaced.stderr
    assert "kept steps up to 4 stay" in replaced.stderr
    # Both runs are listed under that name until the old one has written its snapshots.
    wait_until(lambda: old["id"] not in [run["id"] for run in runs.get("", "runs?current=1")["runs"]],
               "the replacement")
    new = runs.wait_for("first")
    assert runs.ask(old["id"], "steps/6").status == 404
    assert runs.ask("first", "steps/6").headers["Driftwell-Run-Id"] == new["id"]
    assert runs.get("first", "steps/2")["digest"] == reference(FIRST, 8)[2]
    times = {commit["step"]: commit["time"] for commit in runs.get("first", "history")["commits"]}
    assert snapshot_steps(runs, "first") == {(step, times[step]): 600 for step in (0, 2, 4, 6, 8)}
    assert sorted(step for step, _ in snapshot_steps(runs, "second")) == list(range(31))

    deleted = runs.operate("delete", "first")
    assert "deleting run first: it has reached step 8" in deleted.stderr and "is deleted" in deleted.stderr
    assert list(runs.listed()) == ["second"]
    assert runs.operate("delete", "first", check=False).returncode == 2
    assert runs.get(None, "steps/latest")["digest"] == reference(SECOND, 30)[30]


def test_a_folder_with_several_runs_resumes_the_one_that_is_named(start, start_pool, reference):
    runs = start("--steps", 12, "--keep-every", 3, "--stay")
    runs.wait_for("first")
    runs.operate("submit", "--branch", 3, "--name", "branch", "--steps", 5)
    runs.wait_for("branch")
    assert runs.pool.stop() == 0

    digests = reference(FIRST, 20)
    for flags, first, last in ([], 5, 8), (["--run", "first", "--keep-every", 5, "--servers", 2], 12, 20):
        resumed = start_pool("--steps", last, *flags)
        assert resumed.wait() == 0
        assert resumed.digests == digests[first:last + 1]
    assert json.loads(runs.read("status", "--run", "first", "--json").stdout)["kept"] == [0, 3, 6, 9, 12, 15, 20]
    logged = [json.loads(line)["digest"] for line in (runs.pool.dir / "steps.jsonl").read_text().splitlines()]
    assert logged == digests


def test_run_outlives_the_replacement_of_its_run(start, reference):
    runs = start()
    runs.operate("submit", "--ic", SECOND, "--replace", "--name", "second", "--steps", 40)
    assert runs.pool.wait() == 0
    assert {name: run["digest"] for name, run in runs.listed().items()} == {"second": reference(SECOND, 40)[40]}


def test_pins_are_released_by_their_owner_and_by_revoking_its_token(start):
    runs = start("--steps", 6, "--stay")
    runs.wait_for("first")
    token = runs.operate("token", "ada").stdout.strip()
    wait_until(lambda: runs.pool.request("/v1/status", token=token).status == 200, "the token")

    def wait_for_pins(*steps):
        wait_until(lambda: [kept["step"] for kept in runs.get(None, "steps")["kept"] if kept["pinned"]] == list(steps),
                   f"the pins to be {steps}", 20)

    for step in 2, 3:
        assert runs.pool.request(f"/v1/steps/{step}/pin", method="POST", token=token).status == 200
    runs.read("query", "pin", "--step", 4)
    assert runs.ask("first", "steps/2/pin", "DELETE").status == 200  # It is not this token's.
    wait_for_pins(2, 3, 4)
    assert runs.pool.request("/v1/steps/2/pin", method="DELETE", token=token).status == 200
    wait_for_pins(3, 4)
    runs.operate("revoke", "token", "ada")
    wait_for_pins(4)
    runs.read("query", "unpin", "--step", 4)
    wait_for_pins()
