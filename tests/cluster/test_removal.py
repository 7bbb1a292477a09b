"""A server is removed only once all that it stores has been copied, so its disk can be given up at once."""

import collections
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from faults.disks import Disk
from support.program import BINARY, wait_until
from support.stored_steps import (alerts_of_faults, exported_digest, get_json, pool_of, return_on_empty_disks,
                                  scheduled_steps, status_of, survives_loss_of_any, wait_for_step)

IC = "merger:n=4000,seed=21"


def test_two_of_six_servers_are_removed_and_then_three_disks_are_wiped_in_turn(tmp_path, reference):
    kept, pinned, last = list(range(0, 101, 10)), 37, 103
    owed = {step: reference(IC, last)[step] for step in [*kept, pinned, last]}
    with pool_of(tmp_path, "abcdef") as labs:
        labs.operate("submit", "--ic", IC, "--steps", pinned, "--keep-every", 10, "--balance", "scrambled")
        wait_for_step(labs, pinned)
        assert labs.request("a", f"/v1/steps/{pinned}/pin?seconds=3600", b"").status == 200
        labs.operate("resume", "--steps", last)
        wait_for_step(labs, last)

        def remove(name):
            labs.operate("remove", name)
            labs.servers[name].kill()
            shutil.rmtree(labs.servers[name].dir)

        with ThreadPoolExecutor() as threads:
            list(threads.map(remove, "ef"))
        staying = [labs.servers[name] for name in "abcd"]
        assert survives_loss_of_any(1, staying, owed), "the removals were confirmed before the copies were made"

        for server in staying[:3]:
            return_on_empty_disks([server])
            wait_until(lambda: survives_loss_of_any(1, staying, owed), f"the copies that {server} lost")
            labs.wait_for_members(*"abcd")
        assert scheduled_steps(labs) == kept
        assert {step: exported_digest(labs.pool, step) for step in owed} == owed
        wait_until(lambda: not any(status_of(labs)["short_of_copies"].values()), "the status to report no shortage")
        assert alerts_of_faults(status_of(labs)) == []


def test_a_removal_ends_although_the_pool_turns_to_a_run_with_lower_steps(tmp_path):
    with pool_of(tmp_path, "abcd") as labs, ThreadPoolExecutor() as threads:
        labs.operate("submit", "--name", "fast", "--ic", "plummer:n=100,seed=1")
        labs.operate("submit", "--name", "slow", "--ic", IC, "--substeps", 500)
        labs.advance(1000)
        leaver = max(set("abcd") - {status_of(labs)["leader"]})
        removal = threads.submit(labs.operate, "remove", leaver)
        wait_until(lambda: labs.states().get(leaver) == "draining", "the removal to begin")
        labs.operate("stop", "--run", "fast")
        removal.result()
        status = status_of(labs)
        assert status["run"]["name"] == "slow" and status["step"] < 1000, "it waited for the other run's step number"
        assert leaver not in labs.states()


def pair_that_shares_most(labs, steps):
    """The two servers that alone hold the most slices of these steps. A few slices are empty, and so cost nothing if lost."""
    holders = collections.defaultdict(list)
    for server in labs.servers.values():
        disk = Disk(server.dir)
        for name in {*disk.bases, *disk.changes}:
            holders[name].append(server.name)
    pairs = collections.Counter(tuple(pair) for name, pair in holders.items() if name.step in steps and len(pair) == 2)
    return pairs.most_common(1)[0][0]


def test_a_lost_recent_step_that_is_asked_for_does_not_make_a_removal_need_force(tmp_path):
    last = 20
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", last, "--balance", "scrambled")
        wait_for_step(labs, last)
        # The first and the last step are repaired after each loss, and the recent ones are not.
        for name in pair_that_shares_most(labs, range(1, last)):
            return_on_empty_disks([labs.servers[name]])
            labs.wait_for_members(*"abcde")
            wait_until(lambda: survives_loss_of_any(1, list(labs.servers.values()), [0, last]), "the repair")
        lost = next(step for step in range(1, last) if not survives_loss_of_any(0, list(labs.servers.values()), [step]))

        def is_pinned_or_gone():
            status = labs.request("a", f"/v1/steps/{lost}/sums").status
            holds = json.loads(labs.request("a", "/v1/admin/config").body).get("retention", {}).get("holds", [])
            return status == 410 or any(hold.get("reason") == "LEASE" and hold.get("first") == str(lost) for hold in holds)

        wait_until(is_pinned_or_gone, "the queries to pin the lost step")
        labs.servers.pop("e").kill()
        labs.operate("remove", "e")
        labs.wait_for_members(*"abcd")


def test_revoking_a_lab_names_the_steps_whose_last_copies_it_may_have(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--name", "done", "--ic", IC, "--steps", 30, "--keep-every", 2, "--balance", "scrambled")
        wait_for_step(labs, 30)
        labs.operate("submit", "--name", "next", "--ic", "plummer:n=100,seed=1", "--steps", 1, "--copies", 3)
        wait_for_step(labs, 1, "next")
        wait_until(lambda: not any(status_of(labs)["short_of_copies"].values()), "all copies")
        pair = pair_that_shares_most(labs, range(2, 30, 2))
        for name in pair:
            labs.servers.pop(name).kill()
        warning = labs.operate("revoke", "lab", pair[0]).stderr
        assert "given up" in warning and "of run done" in warning and "of run next" not in warning
        assert pair[0] not in labs.states()


def test_an_upload_passes_over_a_server_that_is_being_removed(tmp_path, driftwell):
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", tmp_path / "ic.hdf5")
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=100,seed=1")
        labs.advance(20)
        leaver = max(set("abcd") - {status_of(labs)["leader"]})
        removal = subprocess.Popen([BINARY, "remove", "--pool", labs.pool, leaver], stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: labs.states().get(leaver) == "draining", "the removal to begin")
            done = labs.operate("submit", "--ic", tmp_path / "ic.hdf5", "--scratch", tmp_path, "--json")
        finally:
            removal.kill()
            removal.wait()
        run = int(json.loads(done.stdout)["id"], 16)
        holders = {name for name in "abcd" if any(base.run == run for base in Disk(labs.servers[name].dir).bases)}
        assert holders == set("abcd") - {leaver}


def test_a_departure_copies_the_checkpoint_that_a_revocation_holds(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=16")

        def checkpoints():
            return [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["step"] >= 2000]

        def held_by_a_revocation():
            listed = labs.operate("revoke", "server", "stranger").stderr.partition("spoiled: ")[2].partition(" of run")[0]
            return listed and int(listed.split(",")[0])

        wait_until(checkpoints, "a checkpoint", 300)
        held = wait_until(held_by_a_revocation, "the checkpoint to be complete")
        wait_until(lambda: status_of(labs)["step"] > held + 2200, "the next checkpoint", 300)
        labs.operate("pause")
        for name in "de":
            labs.start(name, labs.invite(name))
        labs.wait_for_members(*"abcde")
        for name in "ab":
            labs.operate("leave", name)
        assert survives_loss_of_any(0, [labs.servers[name] for name in "de"], [held])
