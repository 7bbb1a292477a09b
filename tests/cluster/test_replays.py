"""Any past step can be had again, bit for bit, and a run's record can be checked anywhere."""

import json
import shutil

import pytest

import driftwell as client
from support.cloud import cloud
from support.program import driftwell, wait_until
from support.runs import Runs
from support.signing import signed_request
from support.snapshots import read_hdf5, write_hdf5

IC = "plummer:n=600,seed=5"
PHYSICS = ("--external", "plummer:mass=0.5,scale=2", "--substeps", 2)


@pytest.fixture
def finished_run(start_pool):
    """Gives a pool whose run "past" has only its kept steps left. Resuming a folder ends the 45 s of the others."""

    def start(*flags, steps=40):
        runs = Runs(start_pool("--ic", IC, "--name", "past", "--steps", steps, "--stay", *flags))
        runs.wait_for("past")
        runs.operate("submit", "--ic", "plummer:n=100", "--name", "other", "--steps", 1)
        runs.wait_for("other")
        assert runs.pool.stop() == 0
        return Runs(start_pool("--steps", 1, "--stay"))

    return start


def replay(runs, step, run="past"):
    """Returns the last report of its progress."""
    assert runs.ask(run, f"steps/{step}/replay", "POST").status == 202
    return wait_until(lambda: (report := runs.get(run, f"steps/{step}/replay"))["stage"] != "computing" and report,
                      f"the replay of step {step}")


def test_a_replayed_step_is_that_of_evolve_from_both_directions(finished_run, reference, tmp_path):
    runs = finished_run("--keep-every", 20, *PHYSICS)
    digests = reference(IC, 40, *PHYSICS)
    for step, source in (7, 0), (16, 20), (9, 7), (13, 16), (39, 40):
        gone = runs.ask("past", f"steps/{step}/sums")
        assert gone.status == 410 and f"steps/{step}/replay" in json.loads(gone.body)["error"]
        report = replay(runs, step)
        assert (report["stage"], report["from_step"], report["steps"]) == ("ready", source, abs(step - source))
        answer = runs.ask("past", f"steps/{step}/sums")
        assert (answer.status, answer.headers["Driftwell-Run"], answer.headers["Driftwell-Step"]) == (200, "past",
                                                                                                     str(step))
        assert runs.export(tmp_path / f"{step}.hdf5", "--run", "past", "--step", step) == digests[step]

    # The export of a step that was reached backward goes on forward, at the right time.
    assert reference(tmp_path / "16.hdf5", 4) == digests[16:21]
    driftwell("evolve", "--ic", IC, *PHYSICS, "--steps", 16, "--out", tmp_path / "evolved.hdf5")
    evolved, dt = read_hdf5(tmp_path / "evolved.hdf5"), 2 * runs.listed()["past"]["dt"]
    tracks = runs.get("past", f"tracks?steps=16,20&ids={evolved.id[0]}")
    assert (tracks["times"], tracks["coordinates"][0]) == ([16 * dt, 20 * dt], [evolved.position[0].tolist()])
    assert [kept["step"] for kept in runs.get("past", "steps")["kept"] if kept["pinned"]] == [7, 9, 13, 16, 39]
    assert list(runs.listed()) == ["past", "other"] and runs.ask(None, "status").headers["Driftwell-Run"] == "other"

    assert replay(runs, 20)["steps"] == 0
    assert [runs.ask("past", f"steps/{step}/replay", "POST").status for step in (41, "latest")] == [404, 400]
    runs.operate("submit", "--branch", 13, "--run", "past", "--name", "branch", "--steps", 15)
    assert runs.wait_for("branch")["digest"] == digests[15]
    assert replay(runs, 3, "branch")["stage"] == "ready"
    number = json.loads(runs.ask("branch", "steps/3/pin?pin=0", "DELETE").body)["pin"]
    assert runs.ask("branch", f"steps/3/pin?pin={number}", "DELETE").status == 200
    wait_until(lambda: runs.ask("past", "steps/3/replay").status == 410, "the released step to go")

    past = client.connect(runs.pool.servers[1].url, runs.pool.token, run="past")
    with pytest.raises(client.StepGone):
        past.at(30, replay=False).sums()
    assert past.at(30).record()["digest"] == digests[30]
    assert json.loads(runs.read("query", "replay", "--run", "past", "--step", 24).stdout)["stage"] == "ready"


def test_a_replayed_step_is_exported_from_a_stopped_folder(finished_run, reference, tmp_path):
    runs = finished_run("--keep-every", 20, *PHYSICS)
    digests = reference(IC, 20, *PHYSICS)
    for step in 3, 17:
        assert replay(runs, step)["stage"] == "ready"
    assert runs.pool.stop() == 0
    for step in 3, 17:
        assert runs.export(tmp_path / f"{step}.hdf5", "--run", "past", "--step", step) == digests[step]
    assert reference(tmp_path / "17.hdf5", 3) == digests[17:]  # It was reached backward, and goes on forward.


def test_replays_and_a_run_all_advance_while_servers_fail(finished_run, reference):
    runs = finished_run("--servers", 5, "--labs", 5, steps=600)
    runs.operate("resume", "--run", "other", "--steps", 10**6)
    digests, pool = reference(IC, 600), runs.pool
    for step, find_victim in (290, lambda: pool.server(pool.status()["leader"])), (450, lambda: pool.servers[3]):
        assert runs.ask("past", f"steps/{step}/replay", "POST").status == 202
        busy = pool.request(f"/v1/runs/past/steps/{step}", pool.servers[2])
        assert (busy.status, busy.headers["Driftwell-Replay"]) == (503, "computing")
        assert [(entry["step"], entry["tokens"]) for entry in runs.get(None, "status")["replays"]] == [(step, ["run"])]
        wait_until(lambda: runs.get("past", f"steps/{step}/replay")["steps_done"] > 0, "the replay to begin")
        victim = find_victim()
        victim.kill()
        shutil.rmtree(victim.dir / "store")
        victim.start()
        wait_until(lambda: pool.status(victim), "the server to return")
        assert runs.get("past", f"steps/{step}")["digest"] == digests[step]
        assert runs.get("past", f"steps/{step}/sums")["count"] == 600
        reached = runs.listed()["other"]["step"]
        wait_until(lambda: runs.listed()["other"]["step"] > reached + 5, "the other run to go on")
    runs.operate("stop")
    wait_until(lambda: runs.listed()["other"]["stage"] == "stopped", "the run to stop")
    others = runs.get("other", "record?every=1")["digests"]
    assert [digest for _, digest in others] == reference("plummer:n=100", len(others) - 1)


def test_a_revocation_loses_neither_a_replayed_step_nor_a_replay_under_way(finished_run, reference):
    """It rebuilds the cluster configuration, in case a hostile leader has invented replays."""
    runs = finished_run("--servers", 5, "--labs", 5, steps=600)
    assert replay(runs, 3)["stage"] == "ready"
    assert runs.ask("past", "steps/290/replay", "POST").status == 202
    runs.operate("revoke", "lab", "a-lab-without-servers")
    assert runs.get("past", "steps/3/replay")["stage"] == "ready"
    wait_until(lambda: runs.get("past", "steps/290/replay")["stage"] == "ready", "the replay to finish")
    digests = reference(IC, 290)
    for step in 3, 290:
        assert (runs.get("past", f"steps/{step}")["digest"], runs.get("past", f"steps/{step}/sums")["count"]) == (
            digests[step], 600)


def test_a_replay_that_differs_is_never_shown(finished_run):
    runs = finished_run()
    command = {"run": int(runs.listed()["past"]["id"], 16),
               "replay": {"id": 1, "pin": {"step": 5, "seconds": 60, "owner": "ada"}, "expected": {"state_low": 1}}}
    url = runs.pool.servers[0].url + "/v1/admin/commands"
    wait_until(lambda: signed_request(runs.pool.dir, url, json.dumps(command).encode()).status == 200, "the command")
    refusal = runs.ask("past", "steps/5")
    assert refusal.status == 410 and "but the run recorded" in json.loads(refusal.body)["error"]
    assert any("Step 5 of run past is in doubt" in alert for alert in runs.get("past", "status")["alerts"])
    assert replay(runs, 5)["stage"] == "ready"
    assert runs.get("past", "status")["alerts"] == []


def test_every_digest_outlasts_the_history_and_the_disks(start_pool, reference):
    steps, ic = 6500, "plummer:n=8"
    runs = Runs(start_pool("--ic", ic, "--name", "long", "--steps", steps - 600, "--stay"))
    runs.pool.wait_for_step(steps - 600)
    # A history is thinned every 512 commits, and keeps those of the steps that are still held.
    wait_until(lambda: runs.get(None, "status")["oldest"] > 3, "the earliest steps to go")
    runs.operate("resume", "--steps", steps)
    runs.pool.wait_for_step(steps)
    listed = {commit["step"] for commit in runs.get(None, "history")["commits"]}
    thinned_out = min(set(range(steps)) - listed)
    assert thinned_out < max(listed)

    def has_all_digests(server):
        return any(bytes(24) not in (data := file.read_bytes()) and len(data) == 24 * (steps + 1)
                   for file in server.dir.glob("digests/*"))

    for server in runs.pool.servers:
        wait_until(lambda: all(map(has_all_digests, runs.pool.servers)), "every server to have every digest")
        server.kill()
        shutil.rmtree(server.dir / "digests")
        server.start()
    wait_until(lambda: all(map(runs.pool.status, runs.pool.servers)), "the servers to return")
    expected = [[step, digest] for step, digest in enumerate(reference(ic, steps))]
    assert runs.get(None, "record")["digests"] == expected
    assert replay(runs, thinned_out, "long")["stage"] == "ready"
    assert runs.get(None, f"steps/{thinned_out}")["digest"] == expected[thinned_out][1]
    assert runs.pool.stop() == 0
    assert json.loads(runs.read("record", "--every", 1000).stdout)["digests"] == [*expected[::1000], expected[-1]]


def test_a_record_is_verified_across_branches(start_pool, tmp_path):
    write_hdf5(tmp_path / "ic.hdf5", cloud(400, seed=6))
    runs = Runs(start_pool("--ic", tmp_path / "ic.hdf5", "--softening", 0.05, "--dt", 1e-3, "--G", 1, *PHYSICS,
                           "--steps", 6, "--keep-every", 2, "--stay"))
    runs.wait_for("run-1")
    for name, step, dt in ("halved", 4, 5e-4), ("regridded", 8, 1e-6):
        runs.operate("submit", "--name", name, "--branch", step, "--dt", dt, "--steps", step + 4, "--scratch", tmp_path)
        runs.wait_for(name)
    record = tmp_path / "record.json"
    runs.read("record", "--out", record)
    for step in 6, 12:
        runs.export(tmp_path / f"{step}.hdf5", "--step", step)

    def verify(*flags):
        return driftwell("verify", record, "--threads", 1, "--scratch", tmp_path, *flags, check=False)

    for start, flags, said in [("ic", [], "from step 0 to step 12: all 13 digests agree"),
                               (6, ["--to", 1], "from step 6 to step 1: all 6 digests agree"),
                               (6, [], "from step 6 to step 12: all 7"), (12, ["--to", 8], "all 5")]:
        done = verify("--ic", tmp_path / f"{start}.hdf5", *flags)
        assert done.returncode == 0 and said in done.stdout, done.stderr
    write_hdf5(tmp_path / "another.hdf5", cloud(400, seed=7))
    for flags in [], ["--ic", tmp_path / "another.hdf5"], ["--ic", tmp_path / "12.hdf5", "--to", 7], ["--to", 13]:
        assert verify(*flags).returncode == 2

    forged = json.loads(record.read_text())
    forged["digests"][3][1] = forged["digests"][2][1]
    record.write_text(json.dumps(forged))
    done = verify("--ic", tmp_path / "ic.hdf5")
    assert done.returncode == 1 and "step 3 differs" in done.stderr and "Step 2 still agreed" in done.stderr
    record.write_text("{}")
    assert verify().returncode == 2

    runs.operate("submit", "--ic", IC, "--name", "model", "--steps", 10, "--kernel", "plummer")
    runs.wait_for("model")
    record.write_text(json.dumps(client.connect(runs.pool.servers[0].url, runs.pool.token).provenance(every=4)))
    assert "from step 0 to step 10: all 4 digests agree" in verify().stdout


def test_a_pin_on_a_replayed_step_has_the_runs_copies(finished_run):
    runs = finished_run("--keep-every", 20, "--copies", 3, "--servers", 4, "--labs", 4)
    assert replay(runs, 15)["stage"] == "ready"
    assert runs.ask("past", "steps/15/pin?seconds=3000", "POST").status == 200
    config = json.loads(signed_request(runs.pool.dir, runs.pool.servers[0].url + "/v1/admin/config?current=1").body)
    assert [hold["copies"] for hold in config["retention"]["holds"] if hold.get("owner")] == [3]
