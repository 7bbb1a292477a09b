"""Disk space is planned: a run never fills the disks by itself, and a pool with full disks still obeys its operator."""

import concurrent.futures
import contextlib
import itertools
import os
import re
import signal
import time

from support.consortium import Consortium
from support.program import driftwell, wait_until
from support.stored_steps import alerts_with, exported_digest, full_servers, get_json, pool_of, scheduled_steps, status_of, wait_for_step

MEGABYTE = 10**6


def stored_bytes(server):
    total = 0
    for path in (server.dir / "store").glob("*"):
        try:
            total += path.stat().st_size if path.name != "spare-room" else 0
        except FileNotFoundError:
            pass
    return total


def test_a_fast_run_never_waits_for_small_disks(tmp_path, reference):
    """Each server writes several times its limit, and far more than its limit in the 45 s that a step usually stays."""
    ic, steps, limit = "plummer:n=60000,seed=3", 900, 60 * MEGABYTE
    with pool_of(tmp_path, "abcd", "--disk", limit) as labs:
        labs.operate("submit", "--ic", ic, "--accuracy", 0.01, "--steps", steps)
        labs.advance(1)

        def has_ended():
            status = status_of(labs)
            assert status["alerts"] == [] and "disk" not in status["waiting"]
            for server in status["servers"]:
                # A disk that other programs keep busy may be found slow. A full one is called full even if it is slow.
                assert "disk" not in server["why"] or server["why"] == "its disk is slow, so it stores less"
            assert max(map(stored_bytes, labs.servers.values())) <= limit
            return status["step"] == steps

        wait_until(has_ended, "the last step")
        commits = get_json(labs, "/v1/history")["commits"]
        # This bound is not about speed. A pool that waits for steps to expire stands still for tens of seconds.
        assert max(commit["interval_s"] for commit in commits[2:]) < 10
        assert exported_digest(labs.pool, steps) == reference(ic, steps, "--accuracy", 0.01)[steps]


def test_the_largest_run_that_is_accepted_reaches_its_end(tmp_path):
    """The run comes from a file, so its first step has three copies."""
    steps, file = 350, tmp_path / "ic.hdf5"
    with pool_of(tmp_path, "abc", "--disk", 44 * MEGABYTE) as labs:
        driftwell("evolve", "--ic", "merger:n=400000", "--steps", 0, "--out", file)
        refused = labs.operate("submit", "--ic", file, "--steps", steps, "--scratch", tmp_path, check=False)
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
        file.unlink()
        driftwell("evolve", "--ic", f"merger:n={400000 * room // needed}", "--accuracy", 0.01, "--steps", 1, "--out", file)
        labs.operate("submit", "--ic", file, "--steps", steps, "--scratch", tmp_path)
        for step in range(25, steps + 1, 25):
            wait_until(lambda: (status_of(labs)["step"] or 0) >= step, f"step {step}")


def test_with_most_disks_full_an_alert_names_them_and_commands_still_work(tmp_path, reference):
    ic, limit = "plummer:n=60000,seed=4", 20 * MEGABYTE
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", ic, "--name", "large", "--keep-every", 1, "--balance", "fixed")
        full = [labs.servers[name] for name in "abc"]
        wait_until(lambda: min(map(stored_bytes, full)) > 3 * limit, "the disks to hold more than the new limit")
        for server in full:
            server.kill()
        for server in full:
            server.start("--disk", limit)

        wait_until(lambda: [alert for alert in alerts_with(labs, "full") if {*"abc"} <= {*re.split(r"\W", alert)} and
                            "d" not in re.split(r"\W", alert)], "an alert that names the full disks", 60)
        labs.operate("stop")
        status = wait_until(lambda: (now := status_of(labs))["run"]["state"] == "stopped" and now, "the run to stop")
        assert status["kept"][:status["step"] + 1] == list(range(status["step"] + 1))
        digests = reference(ic, status["step"])
        for step in 1, status["step"]:
            assert exported_digest(labs.pool, step) == digests[step]

        deleted = labs.operate("delete", "large")
        assert "kept steps" in deleted.stdout + deleted.stderr
        wait_until(lambda: max(map(stored_bytes, full)) < limit / 2, "the room to be freed")
        wait_until(lambda: status_of(labs)["alerts"] == [], "the alert to end")
        labs.operate("submit", "--ic", ic, "--name", "next", "--steps", 3)
        assert wait_for_step(labs, 3, "next")["digest"] == digests[3]


def test_checkpoints_go_on_while_one_disk_of_three_is_full(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=4", "--name", "large", "--keep-every", 1, "--balance", "fixed")
        wait_until(lambda: stored_bytes(labs.servers["c"]) > 80 * MEGABYTE, "the disk to fill")
        labs.operate("stop")
        time.sleep(3)
        labs.servers["c"].kill()
        reserve = 17 * MEGABYTE
        labs.servers["c"].start("--disk", int(stored_bytes(labs.servers["c"]) / 0.9) + reserve)
        wait_until(lambda: alerts_with(labs, "full"), "an alert about the full disk")
        labs.operate("submit", "--ic", "plummer:n=16", "--name", "small")

        def checkpoints():
            return [entry["step"] for entry in get_json(labs, "/v1/runs/small/steps")["kept"] if entry["step"] > 0]

        first = wait_until(checkpoints, "a checkpoint")[0]
        wait_until(lambda: first not in checkpoints(), "the next checkpoint to take its place")


def test_kept_steps_that_outgrow_the_disks_are_thinned_evenly_with_an_alert(tmp_path, reference):
    ic, steps, every = "plummer:n=20000,seed=5", 200, 2
    with pool_of(tmp_path, "abcd", "--disk", "150MB") as labs:
        submitted = labs.operate("submit", "--ic", ic, "--steps", steps, "--keep-every", every, "--keep-bytes", "30MB")
        wait_for_step(labs, steps)
        alert = wait_until(lambda: alerts_with(labs, "thinned"), "an alert", 60)[0]
        fit = int(re.search(r"room for (\d+) kept steps", submitted.stderr)[1])
        kept = wait_until(lambda: len(now := scheduled_steps(labs)) <= fit and now, "the kept steps to fit")

        assert len(kept) >= fit - 1 > 10, "more was dropped than had to be"
        gaps = [later - earlier for earlier, later in itertools.pairwise(kept)]
        assert kept[0] == 0 and steps - kept[-1] < max(gaps) <= 2 * min(gaps)
        promised = int(re.search(r"one step in (\d+) is sure to stay", alert)[1])
        assert set(range(0, steps + 1, promised)) <= set(kept)
        digests = reference(ic, steps)
        assert {step: exported_digest(labs.pool, step) for step in kept} == {step: digests[step] for step in kept}

        labs.operate("submit", "--ic", ic, "--name", "next", "--steps", 1, "--replace")
        wait_until(lambda: status_of(labs)["alerts"] == [], "the alert to go with its run")


def test_the_room_for_kept_steps_follows_from_the_disks(tmp_path):
    """A packed particle takes over 25 bytes, and has two copies."""
    particles, limit = 200_000, 100 * MEGABYTE
    with pool_of(tmp_path, "abc", "--disk", limit) as labs:
        submitted = labs.operate("submit", "--ic", f"plummer:n={particles}", "--steps", 0, "--keep-every", 1)
        fit = int(re.search(r"room for (\d+) kept steps", submitted.stderr)[1])
        assert 2 <= fit < 3 * limit / (2 * 25 * particles)


@contextlib.contextmanager
def unequal_pool(folder, small, large):
    with Consortium(folder, list("abc")) as labs:
        for name in small + large:
            labs.start(name, labs.invite(name), "--disk", "20MB" if name in small else "2GB", *(["--found"] if name == "a" else []))
        labs.wait_for_members(*small, *large)
        yield labs


def room_for_kept_steps(labs, *flags):
    submitted = labs.operate("submit", "--ic", "plummer:n=30000", "--accuracy", 0.01, "--keep-every", 4, *flags)
    return int(re.search(r"room for (\d+) kept step", submitted.stderr)[1])


def test_as_many_steps_are_kept_on_unequal_disks_as_submit_has_said(tmp_path):
    with unequal_pool(tmp_path, "abc", "def") as labs:
        assert room_for_kept_steps(labs, "--steps", 396) >= 100
        wait_for_step(labs, 396)
        assert scheduled_steps(labs) == list(range(0, 397, 4))


def test_submit_counts_on_no_more_room_than_a_disk_that_the_run_needs_has(tmp_path):
    with unequal_pool(tmp_path, "c", "ab") as labs:
        assert room_for_kept_steps(labs, "--copies", 3, "--steps", 0) < 20


def test_a_server_that_leaves_beside_full_disks_neither_stops_the_run_nor_costs_a_kept_step(tmp_path):
    with unequal_pool(tmp_path, "abc", "def") as labs:
        room_for_kept_steps(labs, "--steps", 1200)
        wait_until(lambda: full_servers(labs) == set("abc"), "the small disks to fill")
        labs.operate("remove", "f")
        os.kill(labs.servers["e"].pid, signal.SIGTERM)
        step = min(status_of(labs)["step"] + 60, 1200)
        wait_until(lambda: status_of(labs)["step"] >= step, "the run to go on", 100)
        kept = scheduled_steps(labs)
        assert kept == list(range(0, kept[-1] + 1, 4))


def test_a_removal_waits_for_room_that_is_lacking_for_a_while(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000", "--steps", 0, "--balance", "fixed")
        wait_for_step(labs, 0)

        def shares():
            labs.operate("stop")  # The servers report their disks when they acknowledge it.
            return [server["disk_used_bytes"] / max(server["disk_usable_bytes"], 1) for server in status_of(labs)["servers"]]

        fillers = [server.dir / "snapshots" / "filler" for server in labs.servers.values()]
        for filler in fillers:
            filler.parent.mkdir(exist_ok=True)
            filler.write_bytes(os.urandom(39 * MEGABYTE))
        wait_until(lambda: min(shares()) > 0.75, "the disks to be crowded")
        labs.servers.pop("d").kill()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            removal = threads.submit(labs.operate, "remove", "d")
            wait_until(lambda: status_of(labs)["short_of_copies"]["bytes"] > 0, "copies to be missed")
            concurrent.futures.wait([removal], timeout=4)
            assert not removal.done(), removal.result()
            for filler in fillers:
                filler.unlink()
            removal.result()
        labs.wait_for_members(*"abc")


def test_a_forced_removal_ends_although_no_second_machine_has_room(tmp_path):
    with unequal_pool(tmp_path, "b", "ac") as labs:
        room_for_kept_steps(labs)
        labs.advance(3)
        filler = labs.servers["b"].dir / "snapshots" / "filler"
        filler.parent.mkdir(exist_ok=True)
        filler.write_bytes(os.urandom(20 * MEGABYTE))
        wait_until(lambda: alerts_with(labs, "b are nearly full"), "the small disk to be full")
        driftwell("remove", "--pool", labs.pool, "c", "--force", timeout_s=300)
        assert "c" not in wait_until(labs.states, "a status")


def test_a_forced_removal_goes_before_the_relief_of_another_server(tmp_path):
    with unequal_pool(tmp_path, "a", "bc") as labs:
        room_for_kept_steps(labs)
        labs.advance(3)
        filler = labs.servers["a"].dir / "snapshots" / "filler"
        filler.parent.mkdir(exist_ok=True)
        filler.write_bytes(os.urandom(20 * MEGABYTE))
        wait_until(lambda: full_servers(labs) == {"a"}, "the small disk to be full")
        for _ in range(2):  # This gets b relieved, though the run cannot do without it.
            labs.servers["b"].signal(signal.SIGSTOP)
            time.sleep(3)
            labs.servers["b"].signal(signal.SIGCONT)
            time.sleep(2)
            labs.advance(5)
        driftwell("remove", "--pool", labs.pool, "c", "--force", timeout_s=300)
        assert "c" not in wait_until(labs.states, "a status")


def test_servers_that_leave_take_the_steps_before_full_ones(tmp_path):
    with unequal_pool(tmp_path, "abc", "def") as labs:
        room_for_kept_steps(labs)
        wait_until(lambda: (status_of(labs)["step"] or 0) > 350, "the small disks to fill")
        labs.operate("remove", "f")
        for name in "de":
            os.kill(labs.servers[name].pid, signal.SIGTERM)
        time.sleep(15)
        assert sum(labs.log(name).read_text().count(" opens with ") for name in "abcde") < 100


def test_so_they_do_if_the_last_other_disk_fills_while_they_are_leaving(tmp_path):
    with unequal_pool(tmp_path, "abc", "de") as labs:
        room_for_kept_steps(labs)
        labs.advance(3)
        for name in "ac":
            filler = labs.servers[name].dir / "snapshots" / "filler"
            filler.parent.mkdir(exist_ok=True)
            filler.write_bytes(os.urandom(20 * MEGABYTE))
        wait_until(lambda: full_servers(labs) >= set("ac"), "two of the small disks to be full")
        for name in "de":
            os.kill(labs.servers[name].pid, signal.SIGTERM)
        time.sleep(15)
        assert sum(labs.log(name).read_text().count(" opens with ") for name in "abcde") < 100
