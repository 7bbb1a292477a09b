"""A hostile leader completes a replacement, rewrites energies, ends pins and invents commits. `revoke` undoes it."""

import re
import time

import pytest

from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, drop_holds, links_to, pool_with_hostile_lab,
                             require_whole_pool)
from support.hostile_leader import HostileLeader, hostile_leader, show_replacement_as_done
from support.pool import ask
from support.program import driftwell, evolve_digests, wait_until
from support.stored_steps import get_json, overfilled_pool, pool_of, status_of, wait_for_step

LAST = 2 * KEEP_EVERY


@pytest.fixture
def labs(tmp_path):
    """The hostile lab has a member, and there is no run yet."""
    with pool_of(tmp_path, HONEST + HOSTILE) as consortium:
        consortium.servers.pop(HOSTILE).kill()
        yield consortium


def finish(labs, *flags, ic=IC):
    labs.operate("submit", "--ic", ic, "--keep-every", KEEP_EVERY, "--steps", LAST, *flags)
    return wait_for_step(labs, LAST)


def revoke(labs, *flags):
    printed = labs.operate("revoke", "lab", HOSTILE, *flags).stdout
    labs.wait_for_members(*HONEST)
    return printed


def runs_of(labs):
    return {run["name"]: run for run in get_json(labs, "/v1/runs")["runs"]}


def read_digest(labs, run, step):
    path = f"/v1/runs/{run}/steps/{step}"
    wait_until(lambda: labs.request_succeeds("a", path + "/sums"), f"step {step} of {run}")
    return get_json(labs, path)["digest"]


# ---- Replacements ----

def drop_its_holds(leader, old, _):
    drop_holds(leader.config, old.id)
    return []


def drop_the_run(leader, old, new):
    drop_its_holds(leader, old, new)
    leader.config.runs.remove(old)
    return []


def invent_a_step(leader, old, new):
    new.suspended_at = 2
    return drop_its_holds(leader, old, new) + [leader.false_commit(1, run=new.id)]


@pytest.mark.parametrize("attack", [drop_its_holds, drop_the_run, invent_a_step])
def test_a_replacement_is_not_completed_before_its_first_step(labs, attack):
    """The old run is from a file, so nothing could make its first step again."""
    file = labs.folder / "ic.hdf5"
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", file)
    old = finish(labs, "--name", "old", "--scratch", labs.folder, ic=file)
    kept = read_digest(labs, "old", KEEP_EVERY)
    labs.operate("submit", "--name", "new", "--ic", file, "--replace", "--steps", 0, "--scratch", labs.folder)
    wait_for_step(labs, 0, "new")
    set_last_step = f'{{"run": "{int(runs_of(labs)["new"]["id"], 16)}", "set_last_step": 9}}'
    labs.operate("pause", "--run", "new")
    assert labs.signed_request("a", "/v1/admin/commands", set_last_step.encode()).status == 200
    show_replacement_as_done(labs, attack)
    revoke(labs)
    assert runs_of(labs)["old"]["step"] == LAST
    assert (read_digest(labs, "old", KEEP_EVERY), read_digest(labs, "old", LAST)) == (kept, old["digest"])


def test_a_true_replacement_stands_until_the_operator_undoes_or_confirms_it(labs):
    def replace(name):
        labs.operate("submit", "--name", name, "--ic", IC, "--replace", "--steps", 2)
        wait_until(lambda: list(runs_of(labs)) == [name], "the replacement")
        return wait_for_step(labs, 2, name)["run"]["id"]

    first = finish(labs)["run"]["id"]
    second = replace("second")
    assert first in revoke(labs) and list(runs_of(labs)) == ["second"]
    labs.operate("resume", "--run", first)
    assert read_digest(labs, first, KEEP_EVERY) == evolve_digests(IC, KEEP_EVERY)[KEEP_EVERY]

    labs.operate("delete", first)
    third = replace("third")
    replace("fourth")
    assert labs.operate("resume", "--run", second, check=False).returncode == 2
    labs.operate("delete", third)
    wait_until(lambda: len(get_json(labs, "/v1/admin/config")["runs"]) == 1, "the replaced runs to go for good")


# ---- Energies ----

def by_taking_it_back(leader):
    leader.take_back(LAST)


def by_way_of_another_digest(leader):
    leader.commit([leader.false_commit(LAST)])
    leader.take_over()


def by_feigning_a_revocation(leader):
    leader.take_back(LAST)
    key = next(key for key in leader.config.notes if key.startswith("revoked/"))
    leader.config.notes[key] += b"\xf8\x07\x01"  # An unknown field, which the signature does not cover.


@pytest.mark.parametrize("make_way", [by_taking_it_back, by_feigning_a_revocation, by_way_of_another_digest])
def test_the_energies_of_a_committed_step_cannot_be_rewritten(labs, make_way):
    def energy():
        return get_json(labs, f"/v1/history?from={LAST}")["commits"][0]["kinetic"]

    labs.operate("revoke", "lab", "another")
    finish(labs)
    before = energy()
    with hostile_leader(labs) as leader:
        newest = leader.commits[-1]
        make_way(leader)
        newest.kinetic, newest.epoch = 2 * before, leader.epoch
        leader.commit([newest])
    revoke(labs)
    assert energy() == before


# ---- Pins ----

def test_pins_come_back_unless_their_owner_has_released_them(labs):
    def pinned():
        return [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]]

    finish(labs)
    unkept, released = KEEP_EVERY + 1, KEEP_EVERY + 2
    for step in unkept, released, LAST:
        wait_until(lambda: labs.request("a", f"/v1/steps/{step}/pin?seconds=3600", b"").status == 200, "a pin")
    assert ask(f"{labs.servers['b'].url}/v1/steps/{released}/pin", labs.token, None, 30, method="DELETE").status == 200
    with hostile_leader(labs) as leader:
        drop_holds(leader.config)
        leader.commit()
    assert "Restored 2 pins" in revoke(labs)
    wait_until(lambda: pinned() == [unkept, LAST], "the pins")
    assert read_digest(labs, "run-1", unkept) == evolve_digests(IC, unkept)[unkept]
    assert "Restored" not in revoke(labs)


# ---- Commits ----

@pytest.mark.parametrize("ahead, flags", [([500], []), (range(3), []), (range(3), ["--check-for", "0s"])],
                         ids=["after a gap", "in turn", "in turn, with no time to check"])
def test_false_commits_within_the_runs_limits_end_with_the_revocation(tmp_path, ahead, flags):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with hostile_leader(labs) as leader:
            time.sleep(1)  # A server refuses a leap that no run can have made in the time.
            commits = [leader.false_commit(leader.end + each) for each in ahead]
            leader.commit(commits, history_end=commits[-1].step + 1)
        printed = revoke(labs, *flags)
        if advice := re.search(r"give `driftwell (submit .*)`", printed):  # Nothing has proved that they are false.
            labs.operate(*advice[1].split())
        assert bool(advice) == bool(flags)
        wait_until(lambda: len(runs := get_json(labs, "/v1/runs")["runs"]) == 1 and (runs[0]["step"] or 0) > leader.end + 5,
                   "the run to go on")
        require_whole_pool(labs)
        record = get_json(labs, f"/v1/runs/run-1/record?to={leader.end + 5}")["digests"]
        assert [digest for _, digest in record] == evolve_digests(IC, leader.end + 5)


def test_a_paused_run_loses_its_false_commits_and_stays_paused(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        with hostile_leader(labs) as leader:
            time.sleep(1)
            leader.commit([leader.false_commit(leader.end + 500)], history_end=leader.end + 501)
        revoke(labs)
        run = wait_until(lambda: (run := runs_of(labs)["run-1"])["step"] and run, "the branch to begin")
        assert (run["state"], run["step"]) == ("paused", leader.end - 1)


def test_false_commits_end_even_if_the_disks_have_no_room_for_a_second_run(tmp_path):
    with overfilled_pool(tmp_path, "abc" + HOSTILE, "20MB", 60000, "plummer", 10**6) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.advance(1)
        labs.operate("pause")
        assert "disk space" in labs.operate("submit", "--branch", 0, "--name", "other", check=False).stderr
        with links_to(labs, "abc", handlers={}) as links:
            leader = HostileLeader(links)
            time.sleep(1)
            leader.commit([leader.false_commit(leader.end + 500)], history_end=leader.end + 501)
        assert "had false commits" in labs.operate("revoke", "lab", HOSTILE).stdout
        labs.operate("resume", "--run", "run-1", "--steps", 10**6)
        wait_until(lambda: leader.end < (runs_of(labs)["run-1"]["step"] or 0) < leader.end + 500, "the run to go on")


def test_a_paused_run_gets_its_true_steps_and_their_pins_back(tmp_path):
    def is_pinned():
        return any(entry["pinned"] and entry["step"] == step for entry in get_json(labs, "/v1/steps")["kept"])

    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        step = status_of(labs)["step"]
        wait_until(lambda: labs.request("a", f"/v1/steps/{step}/pin?seconds=3600", b"").status == 200, "a pin")
        with hostile_leader(labs) as leader:
            time.sleep(1)
            drop_holds(leader.config)
            leader.commit([leader.false_commit(leader.end + 500)], history_end=leader.end + 501)
        assert "had false commits" in revoke(labs)
        wait_until(is_pinned, "the pin")
        assert read_digest(labs, "run-1", step) == evolve_digests(IC, step)[step]
