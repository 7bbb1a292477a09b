"""A hostile leader gives false commits, maps and snapshot tasks. After its revocation the pool is whole, or `revoke`
names the harm and its cure works."""

import itertools
import json
import time

import pytest

from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, HostileMember, drop_holds, links_to, pb,
                             pool_with_hostile_lab, require_whole_pool, revoke_and_require_recovery, server_id,
                             tree_request)
from support.hostile_leader import HostileLeader, give_e_a_false_history, hostile_leader
from support.pool import ask
from support.program import evolve_digests, wait_until
from support.stored_steps import alerts_with, get_json, pool_of, status_of, wait_for_step

COMMITS_BETWEEN_THINNINGS = 512


def revoke(labs):
    """Returns what the command has printed."""
    return labs.operate("revoke", "lab", HOSTILE).stdout


def map_of(labs, step):
    """Where the slices of the step are, as the honest leader tells any member."""
    status = status_of(labs)
    with HostileMember(labs, HOSTILE, status["leader"]) as link:
        question = pb.Locate(run=int(status["run"]["id"], 16), step=step)
        return pb.StepMap.FromString(wait_until(lambda: link.ask("METHOD_LOCATE", question), "a map"))


# ---- Commits ----

def test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.start("f", labs.invite("f"))
        wait_until(lambda: labs.states().get("f") == "working", "the newcomer to work")
        with links_to(labs, HONEST + "f", handlers={}) as links:
            leader, far = HostileLeader(links), 2**40
            drop_holds(leader.config)
            leader.config.retention.holds.add(reason="CHECKPOINT", run=leader.run.id, first=far, last=far, complete=True)
            commits = [leader.false_commit(far + ahead) for ahead in range(COMMITS_BETWEEN_THINNINGS + 1)]
            leader.commit(commits, history_end=commits[-1].step + 1)
        revoke(labs)
        assert get_json(labs, "/v1/status")["step"] < far
        wait_until(lambda: labs.request_succeeds("f", f"/v1/steps/{KEEP_EVERY}/sums"), "the kept step", 30)
        labs.operate("submit", "--branch", KEEP_EVERY, "--name", "branch", "--replace")
        wait_until(lambda: status_of(labs)["run"]["name"] == "branch", "the branch to begin")
        require_whole_pool(labs, honest=HONEST + "f")


def test_commits_that_were_taken_back_are_not_in_the_record(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with hostile_leader(labs) as leader:
            leader.commit([leader.false_commit(leader.end + ahead) for ahead in range(5)], history_end=leader.end + 5)
            time.sleep(2)  # The servers write their files of digests every second.
            leader.take_back(leader.end)
            leader.commit()
        revoke_and_require_recovery(labs)
        record = get_json(labs, "/v1/record")["digests"]
        assert record == [list(entry) for entry in enumerate(evolve_digests(IC, record[-1][0]))]
        files = list(tmp_path.glob("*/digests/*"))
        false_half = leader.false_commit(0).tally.state_low.to_bytes(8, "little")
        assert len(files) == len(HONEST) and not any(false_half in file.read_bytes() for file in files)


def test_a_commit_of_other_particles_is_ignored_and_padding_is_dropped(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with hostile_leader(labs) as leader:
            padded = leader.commits[-1]
            padded.momentum.extend([0.0] * (1 << 20))
            leader.take_back(padded.step)
            leader.commit([padded, leader.false_commit(leader.end, tally={"count": 1})])
        revoke_and_require_recovery(labs)
        page = labs.request("a", f"/v1/history?from={padded.step}&format=protobuf")
        assert page.status == 200 and len(page.body) < padded.ByteSize()


@pytest.mark.parametrize("restarts", [False, True])
def test_revoke_mends_a_server_that_was_given_a_false_history(tmp_path, restarts):
    def digests_on(name):
        def read(path):
            return json.loads(wait_until(lambda: (answer := labs.request(name, path)).status == 200 and answer.body, path))
        return (read(f"/v1/history?from={KEEP_EVERY}")["commits"][0]["digest"], read(f"/v1/steps/{KEEP_EVERY}")["digest"],
                dict(read("/v1/record")["digests"])[KEEP_EVERY])

    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        give_e_a_false_history(labs)
        printed = revoke(labs)
        assert "e of the lab e had a false history" in printed and "differs" not in printed
        if restarts:
            labs.servers["e"].kill()
            labs.servers["e"].start()
            wait_until(lambda: labs.request_succeeds("e", "/v1/status"), "e to return")
        assert set(digests_on("e")) == {evolve_digests(IC, KEEP_EVERY)[KEEP_EVERY]}
        wait_until(lambda: labs.request_succeeds("e", f"/v1/steps/{KEEP_EVERY}/sums"), "e to read the step")
        require_whole_pool(labs)
        assert "history" not in revoke(labs) and not alerts_with(labs, "history")


def test_only_the_operator_can_have_a_history_dropped_and_only_on_the_server_that_is_named(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        assert labs.request("a", "/v1/admin/history-reset", b"a").status == 403
        assert labs.signed_request("a", "/v1/admin/history-reset", b"b").status == 400
        labs.operate("submit", "--ic", IC, "--keep-every", KEEP_EVERY)
        for name in "abc":  # One of them leads.
            labs.advance(20)
            assert labs.signed_request(name, "/v1/admin/history-reset", name.encode()).status == 200
        require_whole_pool(labs, "abc")


# ---- Maps ----

def test_a_false_map_hides_no_particles_after_the_revocation(tmp_path):
    def count_on(name):
        answer = labs.request(name, f"/v1/steps/{KEEP_EVERY}/sums?sphere=0,0,0,{next(radii)}")
        return answer.status == 200 and [json.loads(answer.body)["count"]]

    radii = itertools.count(10**6)  # Equal questions would share an answer for ten seconds.
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        victim = next(name for name in HONEST if name != status_of(labs)["leader"])
        false_map = map_of(labs, KEEP_EVERY)
        for each in false_map.slices[1:]:
            each.box[:] = [1e9] * 6
        with hostile_leader(labs, {"METHOD_LOCATE": lambda _: false_map}) as leader:
            leader.commit()
            assert wait_until(lambda: count_on(victim), "an answer") == [false_map.slices[0].count]
        revoke(labs)
        assert wait_until(lambda: count_on(victim), "an answer") == [false_map.tally.count]
        require_whole_pool(labs)


# ---- Snapshots ----

def listed_snapshots(labs, step):
    """The files that /v1/snapshots lists as a whole snapshot of the step, once none is pending."""
    def settled():
        listing = get_json(labs, "/v1/snapshots")
        return not listing["pending"] and listing

    return [file for file in wait_until(settled, "the snapshots")["files"] if f"_{step:06}." in file["name"]]


def digest_of_files(labs, files):
    folder = labs.folder / "downloads"
    folder.mkdir()
    for file in files:
        (folder / file["name"]).write_bytes(ask(file["url"], labs.token, None, 30).body)
    return evolve_digests(folder / files[0]["name"], 0)[0]


def task_with_no_slices(_):
    return [{}]


def first_of_two_files(step_map):
    """This task is sound, but nobody is told to write the other file."""
    parts = [{"slice": each.id} for each in step_map.slices]
    return [{"parts": parts[:1]}, {"parts": parts[1:]}]


@pytest.mark.parametrize("shares_of, is_declared_finished",
                         [(task_with_no_slices, False), (first_of_two_files, False), (first_of_two_files, True)])
def test_a_spoiled_snapshot_is_written_again_or_named(tmp_path, shares_of, is_declared_finished):
    due = 2 * KEEP_EVERY
    with pool_with_hostile_lab(tmp_path, True, "--snapshot-every", due, "--steps", due - 1) as labs:
        wait_for_step(labs, due - 1)
        assert listed_snapshots(labs, 0)
        # A file in place of each folder keeps the snapshot due until the attack has begun.
        folders = [labs.servers[name].dir / "snapshots" for name in HONEST]
        for folder in folders:
            folder.mkdir(exist_ok=True)
            folder.rename(folder.with_suffix(".away"))
            folder.touch()
        labs.operate("resume", "--steps", due)
        wait_for_step(labs, due)
        step_map = map_of(labs, due)

        with hostile_leader(labs, {"METHOD_LOCATE": lambda _: step_map}) as leader:
            leader.commit()
            for folder in folders:
                folder.unlink()
                folder.with_suffix(".away").rename(folder)
            shares = shares_of(step_map)
            for name, link in leader.links.items():
                task = pb.SnapshotTask(version=step_map.version, run=leader.run.id, files=len(shares), shares=shares,
                                       type_counts=[0, step_map.tally.count, 0, 0, 0, 0],
                                       file_of_server={server_id(name): 0})
                link.ask("METHOD_SNAPSHOT", tree_request(name, task))
            written = list(tmp_path.glob(f"*/snapshots/*/snapshot_{due:06}.*.hdf5"))
            assert len(written) == (0 if shares_of is task_with_no_slices else len(HONEST))
            if is_declared_finished:
                # Folders in the place of the second file keep the pool from mending the snapshot before it is named.
                for file in written:
                    (file.parent / f"snapshot_{due:06}.1.hdf5").mkdir()
                leader.config.notes["snapshot_next"] = f"{leader.run.id:016x} {due + 1}\n".encode()
                leader.commit()

        complaint = f"has no whole snapshot of these steps: {due}."
        assert (complaint in revoke(labs)) == is_declared_finished
        if is_declared_finished:
            assert listed_snapshots(labs, due) == [] and alerts_with(labs, complaint)
        else:
            assert digest_of_files(labs, listed_snapshots(labs, due)) == evolve_digests(IC, due)[due]
        labs.operate("resume", "--steps", 10**9)
        require_whole_pool(labs)
