"""What `revoke` checks and promises also holds when runs are branched, replaced and resumed."""

import json
import shutil

from support.pool import Pool, ask
from support.program import wait_until
from support.runs import Runs
from support.stored_steps import get_json, pool_of, wait_for_step

IC = "plummer:n=50"


def test_the_pins_of_a_replaced_run_stay_ended(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--name", "main", "--keep-every", 1, "--steps", 4)
        old = wait_for_step(labs, 4)["run"]["id"]
        wait_until(lambda: labs.request("a", "/v1/steps/3/pin?seconds=3600", b"").status == 200, "a pin")
        labs.operate("submit", "--branch", 1, "--replace", "--name", "main", "--steps", 4)
        wait_until(lambda: [(run["id"] != old, run["step"]) for run in get_json(labs, "/v1/runs")["runs"]] == [(True, 4)],
                   "the replacement")
        assert "Restored" not in labs.operate("revoke", "server", "ghost").stdout


def test_histories_are_compared_while_a_branch_waits_for_its_turn(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--name", "main", "--keep-every", 2, "--steps", 10**9)
        labs.advance(5)
        labs.operate("submit", "--branch", 2, "--name", "waiting")
        assert "could not be compared" not in labs.operate("revoke", "server", "ghost").stderr


def test_the_checkpoints_that_a_revocation_holds_outlast_a_resume(tmp_path):
    def steps_held_as(reason):
        holds = json.loads(pool.request("/v1/admin/config").body)["retention"].get("holds", [])
        return [int(hold["first"]) for hold in holds
                if hold.get("reason") == reason and (reason != "CHECKPOINT" or hold.get("complete"))]

    with Pool(tmp_path / "run", "--ic", IC, "--servers", 3, "--steps", 10**9, "--stay") as pool:
        wait_until(lambda: steps_held_as("CHECKPOINT"), "a checkpoint", 300)
        Runs(pool).operate("pause")
        Runs(pool).operate("revoke", "server", "ghost")
        held = steps_held_as("TRUSTED")
        assert held
        pool.stop()
    with Pool(tmp_path / "run", "--servers", 2, "--stay") as pool:
        Runs(pool).get("", f"steps/{held[0]}/sums")
        assert steps_held_as("TRUSTED") == held


def test_a_pin_on_a_step_of_a_replaced_parent_is_restored(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC, "--name", "parent", "--keep-every", 2, "--steps", 6)
        wait_for_step(labs, 6)
        labs.operate("submit", "--branch", 4, "--replace", "--name", "branch", "--steps", 7)
        wait_until(lambda: [run["step"] for run in get_json(labs, "/v1/runs")["runs"]] == [7], "the replacement")
        wait_until(lambda: labs.request("a", "/v1/steps/2/pin?seconds=3600", b"").status == 200, "a pin")
        release = f"{labs.servers['d'].url}/v1/steps/2/pin"
        wait_until(lambda: ask(release, labs.token, None, 30, method="DELETE").status == 200, "the lab d to end it")
        assert "Restored 1 pins" in labs.operate("revoke", "lab", "d").stdout


def test_no_step_is_marked_on_which_no_revoked_member_can_have_worked(tmp_path):
    def mark():
        return get_json(labs, "/v1/runs?current=1")["runs"][0]["unconfirmed"]

    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 3)
        wait_for_step(labs, 3)
        labs.operate("remove", "d")
        labs.servers["d"].kill()
        shutil.rmtree(labs.servers["d"].dir)
        labs.servers["d"].start()
        labs.wait_for_members(*"abcd")
        labs.operate("revoke", "lab", "stranger")
        assert mark() is None
        labs.operate("revoke", "lab", "d", "--force")
        labs.operate("resume", "--steps", 6)
        wait_for_step(labs, 6)
        labs.operate("revoke", "lab", "d", "--force")
        assert mark()["last_step"] == 3


def test_a_replacement_that_is_refused_deletes_no_recoverable_run(tmp_path):
    def recoverable():
        return [run["name"] for run in get_json(labs, "/v1/runs?current=1").get("recoverable", [])]

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--name", "old", "--steps", 2)
        wait_for_step(labs, 2)
        labs.operate("submit", "--ic", IC, "--name", "new", "--steps", 3, "--replace")
        wait_until(recoverable, "the replacement")
        wait_for_step(labs, 3)
        for flags in ["--branch", 3, "--steps", 1], ["--ic", "plummer:n=100000000000"]:
            assert labs.operate("submit", "--replace", *flags, check=False).returncode != 0
            assert recoverable() == ["old"]
