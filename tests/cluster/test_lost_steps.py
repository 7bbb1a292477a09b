"""A step that has lost all copies of a slice is recomputed without anyone asking, and the alerts say only what is so."""

import collections
import contextlib
import itertools
import json
import shutil
import signal

import pytest

from faults.disks import Disk
from support.cloud import cloud
from support.program import evolve_digests, wait_until
from support.runs import Runs
from support.snapshots import write_hdf5
from support.stored_steps import alerts_of_faults, return_on_empty_disks

IC = "plummer:n=300,seed=43"
POOL = ("--servers", 7, "--labs", 7, "--stay")
PHYSICS = ("--softening", 0.05, "--dt", 0.01, "--G", 1)


def holders_of(pool, step, run=None):
    """For each slice of the step, the servers that hold it. Step 0 means that of an upload, whose epoch is 0."""
    holders = collections.defaultdict(set)
    for server in pool.servers:
        with contextlib.suppress(FileNotFoundError):  # A live store deletes files.
            disk = Disk(server.dir)
            for name in {*disk.bases, *disk.changes}:
                if name.step == step and (step > 0 or name.epoch == 0) and run in (None, name.run):
                    holders[name].add(server)
    return list(holders.values())


def holders_of_a_slice(pool, step):
    return min(holders_of(pool, step), key=len)


def wait_for_third_copies_of_the_upload(pool):
    wait_until(lambda: min(map(len, holders_of(pool, 0)), default=0) >= 3, "the third copies")


def kill_at_once(servers):
    """Repair can copy a small slice in the time between two kills."""
    for server in servers:
        server.signal(signal.SIGSTOP)
    for server in servers:
        server.kill()


def wipe(pool, servers):
    kill_at_once(servers)
    return_on_empty_disks(servers)
    wait_until(lambda: all(map(pool.status, servers)), "the servers to answer")


def alerts_of(pool):
    return wait_until(pool.status, "a status")["alerts"]


def wait_for_alert(pool, words):
    return wait_until(lambda: next((alert for alert in alerts_of(pool) if words in alert), None), f"'{words}'")


def wait_until_whole(pool):
    def is_whole():
        status = pool.status()
        return status and status["leader"] and not (alerts_of_faults(status) or status["replays"]
                                                    or any(status["short_of_copies"].values()))

    wait_until(is_whole, "every step to have its copies")


def finish_two_runs(start_pool, *flags):
    """The pool has turned from the run "a" to another."""
    runs = Runs(start_pool("--name", "a", *flags))
    runs.wait_for("a")
    runs.operate("submit", "--ic", "plummer:n=50", "--name", "b", "--steps", 1)
    runs.wait_for("b")
    return runs


def spoil_a_slice_of_the_upload(pool):
    """Flips a bit in every copy. Each server finds that out when it next checks its disk."""
    disks = {server: Disk(server.dir) for server in pool.servers}
    name = next(name for disk in disks.values() for name in disk.bases if (name.step, name.epoch) == (0, 0))
    for server, disk in disks.items():
        for path in (server.dir / "store").glob("slices.*") if name in disk.bases else []:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if (place := file.read().find(disk.bases[name])) >= 0:
                    file.seek(place)
                    file.write(bytes([disk.bases[name][0] ^ 1]))


def upload(tmp_path):
    write_hdf5(tmp_path / "cloud.hdf5", cloud(300, 7))
    return tmp_path / "cloud.hdf5"


def test_the_kept_and_last_steps_of_a_finished_run_come_back_for_good(start_pool, reference, tmp_path):
    runs = finish_two_runs(start_pool, "--ic", IC, "--steps", 30, "--keep-every", 5, *POOL)
    digests = reference(IC, 35)
    wipe(runs.pool, holders_of_a_slice(runs.pool, 30))
    assert "Kept step" in wait_for_alert(runs.pool, " is lost")
    wait_until_whole(runs.pool)

    # No replay holds them: they are the run's own again, and have two copies.
    wipe(runs.pool, [runs.pool.servers[0]])
    for step in range(0, 31, 5):
        assert runs.get("a", f"steps/{step}/replay")["steps"] == 0
        assert runs.export(tmp_path / f"{step}.hdf5", "--run", "a", "--step", step) == digests[step]
    runs.operate("resume", "--run", "a", "--steps", 35)
    assert wait_until(lambda: (now := runs.listed()["a"])["step"] == 35 and now, "step 35")["digest"] == digests[35]


def test_a_recent_step_comes_back_for_a_visitor_who_stays_on_it(start_pool):
    runs = finish_two_runs(start_pool, "--ic", IC, "--steps", 30, *POOL)
    runs.get("a", "steps/20/sums")
    wipe(runs.pool, holders_of_a_slice(runs.pool, 20))
    assert runs.get("a", "steps/20/sums?sphere=0,0,0,1000")


def test_the_first_step_of_a_file_comes_back_from_a_later_step(start_pool, tmp_path):
    file = upload(tmp_path)
    # By step 200 no slice is rebuilt from step 0 any more.
    runs = finish_two_runs(start_pool, "--ic", file, *PHYSICS, "--steps", 200, "--stay")
    wait_for_third_copies_of_the_upload(runs.pool)
    spoil_a_slice_of_the_upload(runs.pool)
    assert "First step 0" in wait_for_alert(runs.pool, " is lost")
    wait_until_whole(runs.pool)
    assert runs.export(tmp_path / "0.hdf5", "--run", "a", "--step", 0) == evolve_digests(file, 0, *PHYSICS)[0]


def test_a_branch_from_a_lost_step_starts_though_the_holders_stay_away(start_pool, reference):
    runs = finish_two_runs(start_pool, "--ic", IC, "--steps", 30, "--keep-every", 10, *POOL)
    kill_at_once(holders_of_a_slice(runs.pool, 20))
    alert = wait_for_alert(runs.pool, " run a")
    runs.operate("submit", "--branch", 20, "--run", "a", "--name", "c", "--steps", 25, "--replace")
    assert runs.wait_for("c")["digest"] == reference(IC, 35)[25]
    assert "cannot be read" in alert and "lost" not in alert


def test_a_branch_on_another_grid_gets_its_first_step_back_from_its_parent(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 20, "--keep-every", 10, *POOL))
    runs.wait_for("a")
    runs.export(tmp_path / "10.hdf5", "--run", "a", "--step", 10)
    runs.operate("submit", "--ic", "plummer:n=20000", "--name", "ahead")
    physics = ("--softening", 0.0005, "--dt", 0.001)
    done = runs.operate("submit", "--branch", 10, "--run", "a", "--name", "c", "--steps", 15, "--json", *physics,
                        "--scratch", tmp_path)
    assert "another grid" in done.stderr
    wipe(runs.pool, min(holders_of(runs.pool, 10, int(json.loads(done.stdout)["id"], 16)), key=len))
    runs.operate("stop", "--run", "ahead")
    assert runs.wait_for("c")["digest"] == evolve_digests(tmp_path / "10.hdf5", 5, *physics)[5]
    wait_until_whole(runs.pool)


def test_an_upload_is_confirmed_only_with_three_copies(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--servers", 3, "--labs", 3, "--stay"))
    submit = ("submit", "--ic", upload(tmp_path), *PHYSICS, "--name", "b", "--json")
    absent = runs.pool.servers[2]
    absent.kill()
    refused = runs.operate(*submit, check=False)
    assert refused.returncode != 0 and "fewer than 3 machines" in refused.stderr
    absent.start()
    wait_until(lambda: runs.pool.status(absent), "the server to return")
    run = int(json.loads(runs.operate(*submit).stdout)["id"], 16)
    kill_at_once(runs.pool.servers)
    assert min(map(len, holders_of(runs.pool, 0, run))) == 3


def test_scheduled_snapshots_go_on_past_lost_steps(start_pool):
    """A snapshot takes far longer than a step, and any two of five servers hold both copies of some slice."""
    runs = finish_two_runs(start_pool, "--ic", "plummer:n=20000", "--steps", 40, "--snapshot-every", 1,
                           "--servers", 5, "--labs", 5, "--stay")
    wipe(runs.pool, runs.pool.servers[3:])
    wait_until(lambda: not runs.get("a", "snapshots")["pending"], "the last snapshot")
    assert {int(file["name"][9:15]) for file in runs.get("a", "snapshots")["files"]} == set(range(41))


def test_a_lost_upload_is_reported_until_its_disks_return(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "a", *POOL))
    file = upload(tmp_path)
    runs.operate("submit", "--ic", file, *PHYSICS, "--name", "b", "--steps", 3)
    wait_for_third_copies_of_the_upload(runs.pool)
    victims = holders_of_a_slice(runs.pool, 0)
    kill_at_once(victims)
    for server in victims:
        (server.dir / "store").rename(server.dir / "unmounted")
        server.start()
    assert "no step is left" in wait_for_alert(runs.pool, "First step 0 of run b is lost")
    runs.operate("stop", "--run", "a")
    assert runs.listed()["b"]["stage"] == "blocked"
    assert wait_until(runs.pool.status, "a status")["short_of_copies"]["unreadable_steps"] > 0

    for server in victims:
        server.kill()
        shutil.rmtree(server.dir / "store")
        (server.dir / "unmounted").rename(server.dir / "store")
        server.start()
    assert runs.wait_for("b")["digest"] == evolve_digests(file, 3, *PHYSICS)[3]
    wait_until_whole(runs.pool)


def test_snapshots_whose_steps_are_no_longer_kept_are_recomputed(start_pool):
    """At first no snapshot can be written. Resuming the folder then ends the holds on the recent steps."""
    runs = Runs(start_pool("--ic", "plummer:n=50", "--steps", 1, "--stay"))
    obstacle = runs.pool.dir / "snapshots"
    shutil.rmtree(obstacle, ignore_errors=True)
    obstacle.touch()
    runs.operate("submit", "--ic", IC, "--name", "a", "--steps", 6, "--snapshot-every", 1)
    runs.operate("submit", "--ic", "plummer:n=50", "--name", "b", "--steps", 1)
    runs.wait_for("b")
    runs.pool.kill()
    obstacle.unlink()

    runs = Runs(start_pool("--steps", 1, "--stay"))
    wait_until(lambda: not runs.get("a", "snapshots")["pending"], "the last snapshot")
    assert {4, 5, 6} <= {int(file["name"][9:15]) for file in runs.get("a", "snapshots")["files"]}


def test_the_leader_learns_that_a_lost_step_is_wanted_even_from_a_server_that_has_read_it_before(start_pool):
    runs = finish_two_runs(start_pool, "--ic", IC, "--steps", 30, "--keep-every", 10, "--balance", "fixed", *POOL)
    pool, holders = runs.pool, holders_of_a_slice(runs.pool, 20)
    asked = next(server for server in pool.servers if server not in holders)
    wait_until(lambda: pool.request("/v1/runs/a/steps/20/sums", asked).status == 200, "a first answer")
    kill_at_once(holders)
    wait_for_alert(pool, " run a")

    def has_been_told():
        pool.request("/v1/runs/a/steps/20/particles?format=npy", asked)
        return any("pin { step: 20 " in log.read_text() for log in pool.dir.parent.rglob("*.log"))

    wait_until(has_been_told, "a pin to reach the leader", 60)


@pytest.mark.parametrize("change", [("--softening", 0.02), ("--accuracy", 1e-4, "--new-grid")], ids=["same grid", "new grid"])
def test_a_branch_of_a_deleted_branch_at_the_same_step_comes_back(change, start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 10, *POOL))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 10, "--run", "a", "--name", "b", *change, "--steps", 11)
    runs.wait_for("b")
    runs.operate("submit", "--branch", 10, "--run", "b", "--name", "c", "--softening", 0.03, "--steps", 11)
    run = int(runs.wait_for("c")["id"], 16)
    before = runs.get("c", "steps/11/sums")
    runs.operate("delete", "b")
    wait_until_whole(runs.pool)
    pairs = itertools.product(holders_of(runs.pool, 10, run), holders_of(runs.pool, 11, run))
    wipe(runs.pool, list(min((first | last for first, last in pairs), key=len)))
    assert runs.get("c", "steps/11/sums?sphere=0,0,0,1e9")["momentum"] == before["momentum"]
